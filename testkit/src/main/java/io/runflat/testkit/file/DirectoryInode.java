package io.runflat.testkit.file;

import java.util.SortedMap;
import java.util.TreeMap;

final class DirectoryInode implements Inode {
    final SortedMap<String, Inode> entries = new TreeMap<>();
    final SortedMap<String, Inode> durableEntries = new TreeMap<>();

    @Override
    public DirectoryInode copyDurableState() {
        DirectoryInode copy = new DirectoryInode();
        durableEntries.forEach((name, inode) -> copy.durableEntries.put(name, inode.copyDurableState()));
        copy.entries.putAll(copy.durableEntries);
        return copy;
    }

    @Override
    public void revertToDurableState() {
        entries.clear();
        entries.putAll(durableEntries);
        entries.values().forEach(Inode::revertToDurableState);
    }
}
