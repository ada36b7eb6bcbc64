package io.runflat.testkit.file;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The namespace of a file system, with the directory operations that are not durable yet. */
final class DirectoryTree {
    /** A null {@code inode} removes the entry. */
    record EntryChange(
            DirectoryInode directory, String name, @Nullable Inode inode) {
        private void applyTo(SortedMap<String, Inode> entries) {
            if (inode == null) {
                entries.remove(name);
            } else {
                entries.put(name, inode);
            }
        }
    }

    private final DirectoryInode root;
    private final List<List<EntryChange>> unsyncedOperations = new ArrayList<>();

    DirectoryTree(DirectoryInode root) {
        this.root = root;
    }

    DirectoryInode getRoot() {
        return root;
    }

    @Nullable
    Inode findInode(Path path) {
        Inode inode = root;
        for (Path name : path) {
            inode = inode instanceof DirectoryInode directory ? directory.entries.get(name.toString()) : null;
        }
        return inode;
    }

    DirectoryInode getDirectory(@Nullable Path path) throws IOException {
        return switch (path == null ? root : findInode(path)) {
            case null -> throw new NoSuchFileException(String.valueOf(path));
            case FileInode _ -> throw new NotDirectoryException(String.valueOf(path));
            case DirectoryInode directory -> directory;
        };
    }

    EntryChange createChange(Path path, @Nullable Inode inode) throws IOException {
        return new EntryChange(getDirectory(path.getParent()), String.valueOf(path.getFileName()), inode);
    }

    /** The changes of one operation become durable together or not at all. */
    void applyOperation(EntryChange... changes) {
        for (EntryChange change : changes) {
            change.applyTo(change.directory().entries);
        }
        unsyncedOperations.add(List.of(changes));
    }

    void syncDirectory(DirectoryInode directory) {
        List<List<EntryChange>> operations = List.copyOf(unsyncedOperations);
        unsyncedOperations.clear();
        for (List<EntryChange> operation : operations) {
            if (operation.stream().anyMatch(change -> change.directory().equals(directory))) {
                persistOperation(operation);
            } else {
                unsyncedOperations.add(operation);
            }
        }
    }

    /** Persists each unsynced operation and sector with {@code probability}, then discards the current state. */
    void losePower(RandomGenerator random, double probability, Consumer<byte[]> listener) {
        for (List<EntryChange> operation : unsyncedOperations) {
            if (random.nextDouble() < probability) {
                persistOperation(operation);
            }
        }
        unsyncedOperations.clear();
        forEachFile(true, (_, file) -> file.persistRandomSubset(random, probability, listener));
        root.revertToDurableState();
    }

    /** Visits files in path order, following either the durable or the current directory entries. */
    void forEachFile(boolean durable, BiConsumer<String, FileInode> visitor) {
        visitDirectory(root, "", durable, visitor);
    }

    private static void visitDirectory(
            DirectoryInode directory, String path, boolean durable, BiConsumer<String, FileInode> visitor) {
        for (Map.Entry<String, Inode> entry : (durable ? directory.durableEntries : directory.entries).entrySet()) {
            String childPath = path + "/" + entry.getKey();
            switch (entry.getValue()) {
                case FileInode file -> visitor.accept(childPath, file);
                case DirectoryInode child -> visitDirectory(child, childPath, durable, visitor);
            }
        }
    }

    private static void persistOperation(List<EntryChange> operation) {
        operation.forEach(change -> change.applyTo(change.directory().durableEntries));
    }
}
