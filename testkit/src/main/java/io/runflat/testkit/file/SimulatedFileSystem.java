package io.runflat.testkit.file;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.testkit.file.SimulatedDiskFaults.Operation;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One volume in memory, with a volatile cache. Unsynced writes and directory operations survive {@link #crashProcess};
 * {@link #losePower} keeps a random subset of them, sector by sector. Operations take no simulated time: latency and
 * stalls belong to the event loop that calls them.
 */
public final class SimulatedFileSystem implements FileSystem {
    private static final double[] SURVIVAL_PROBABILITIES = {0, 0, 0.3, 0.7, 0.95, 1};

    private final RandomGenerator random;
    private final SimulatedDiskFaults faults = new SimulatedDiskFaults();
    private final Set<SimulatedFileHandle> openHandles = new LinkedHashSet<>();
    private DirectoryTree tree = new DirectoryTree(new DirectoryInode());
    private Consumer<byte[]> durabilityListener = _ -> {};
    private long capacityBytes = 1L << 30;
    private long foreignBytes;
    private long usedBytes;

    /** Creates an empty volume of 1 GiB in which only the root directory exists. */
    public SimulatedFileSystem(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        faults.checkOperation(Operation.READ, file.toString());
        if (tree.findInode(file) == null && !mode.isReadOnly()) {
            faults.checkOperation(Operation.METADATA, file.toString());
            tree.applyOperation(tree.createChange(file, new FileInode()));
        }
        SimulatedFileHandle handle = new SimulatedFileHandle(this, getFile(file), file.toString(), mode);
        openHandles.add(handle);
        return handle;
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        if (tree.findInode(directory) == null) {
            Path parent = directory.getParent();
            if (parent != null) {
                createDirectories(parent);
            }
            faults.checkOperation(Operation.METADATA, directory.toString());
            tree.applyOperation(tree.createChange(directory, new DirectoryInode()));
        }
        tree.getDirectory(directory);
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        faults.checkOperation(Operation.READ, directory.toString());
        return List.copyOf(tree.getDirectory(directory).entries.keySet());
    }

    @Override
    public boolean exists(Path path) throws IOException {
        faults.checkOperation(Operation.READ, path.toString());
        return tree.findInode(path) != null;
    }

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        faults.checkOperation(Operation.METADATA, source.toString());
        Inode inode = tree.findInode(source);
        Inode replaced = tree.findInode(target);
        if (inode == null) {
            throw new NoSuchFileException(source.toString());
        }
        if (!inode.equals(replaced)) {
            checkRemovable(target, replaced);
            tree.applyOperation(tree.createChange(source, null), tree.createChange(target, inode));
            unlinkInode(replaced);
        }
    }

    @Override
    public void deleteIfExists(Path path) throws IOException {
        faults.checkOperation(Operation.METADATA, path.toString());
        Inode inode = tree.findInode(path);
        if (inode != null) {
            checkRemovable(path, inode);
            tree.applyOperation(tree.createChange(path, null));
            unlinkInode(inode);
        }
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        faults.checkOperation(Operation.SYNC, directory.toString());
        tree.syncDirectory(tree.getDirectory(directory));
    }

    @Override
    public boolean trySyncVolume(Path directory) throws IOException {
        faults.checkOperation(Operation.SYNC, directory.toString());
        for (Path file : listFiles()) {
            getFile(file).syncRange(0, Long.MAX_VALUE, durabilityListener);
        }
        return true;
    }

    @Override
    public long getUsableBytes(Path directory) {
        return getFreeBytes();
    }

    @Override
    public long getTotalBytes(Path directory) {
        return capacityBytes;
    }

    public SimulatedDiskFaults getFaults() {
        return faults;
    }

    /**
     * {@code listener} receives the durable content of each range of a file in which blocks have reached the medium.
     */
    public void setDurabilityListener(Consumer<byte[]> listener) {
        durabilityListener = listener;
    }

    public void setCapacityBytes(long byteCount) {
        capacityBytes = byteCount;
    }

    /** While full, other programs occupy all free space, including what deletions release. */
    public void setFull(boolean full) {
        foreignBytes = full ? capacityBytes : 0;
    }

    /** Includes deleted files that are still open. */
    public long getUsedBytes() {
        return usedBytes;
    }

    public int getOpenHandleCount() {
        return openHandles.size();
    }

    /** Closes all handles and releases their locks. Unsynced changes stay visible and stay unsynced. */
    public void crashProcess() {
        List.copyOf(openHandles).forEach(SimulatedFileHandle::close);
        faults.clearCrash();
    }

    /** Closes all handles and keeps a random subset of the unsynced changes. */
    public void losePower() {
        losePower(SURVIVAL_PROBABILITIES[random.nextInt(SURVIVAL_PROBABILITIES.length)]);
    }

    /** With a {@code survivalProbability} of 0, exactly the synced state remains. */
    public void losePower(double survivalProbability) {
        crashProcess();
        tree.losePower(random, survivalProbability, durabilityListener);
        replaceTree(tree.getRoot());
    }

    /** Closes all handles and replaces the volume with an empty one. */
    public void wipeDisk() {
        restoreSnapshot(new DiskSnapshot(new DirectoryInode()));
    }

    /** Copies the durable state. */
    public DiskSnapshot takeSnapshot() {
        return new DiskSnapshot(tree.getRoot().copyDurableState());
    }

    /** Closes all handles and replaces the volume with {@code snapshot}, which may come from another volume. */
    public void restoreSnapshot(DiskSnapshot snapshot) {
        crashProcess();
        replaceTree(snapshot.root);
    }

    /** Returns all files in path order. */
    public List<Path> listFiles() {
        List<Path> files = new ArrayList<>();
        tree.forEachFile(false, (path, _) -> files.add(Path.of(path)));
        return files;
    }

    public long getFileSize(Path file) throws IOException {
        return getFile(file).current.getSize();
    }

    /** Flips one bit of the byte at {@code position}, on the medium and in the cache. */
    public void corruptByte(Path file, long position) throws IOException {
        FileInode inode = getFile(file);
        int mask = 1 << random.nextInt(Byte.SIZE);
        inode.current.flipBits(position, mask);
        inode.durable.flipBits(position, mask);
    }

    /**
     * Fails reads and partial writes of the block at {@code position}, as Linux does for a pending sector. A write of
     * the whole block or a power loss ends that.
     */
    public void markBlockUnreadable(Path file, long position) throws IOException {
        getFile(file).markBlockUnreadable(position);
    }

    Consumer<byte[]> getDurabilityListener() {
        return durabilityListener;
    }

    RandomGenerator getRandom() {
        return random;
    }

    long getFreeBytes() {
        return Math.max(0, capacityBytes - foreignBytes - usedBytes) / BLOCK_SIZE * BLOCK_SIZE;
    }

    void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
    }

    void releaseHandle(SimulatedFileHandle handle, FileInode file) {
        openHandles.remove(handle);
        reclaimIfUnused(file);
    }

    private void replaceTree(DirectoryInode root) {
        tree = new DirectoryTree(root.copyDurableState());
        usedBytes = 0;
        tree.forEachFile(false, (_, file) -> addUsedBytes(file.getAllocatedBytes()));
    }

    private FileInode getFile(Path path) throws IOException {
        return switch (tree.findInode(path)) {
            case null -> throw new NoSuchFileException(path.toString());
            case DirectoryInode _ -> throw new FileSystemException(path.toString(), null, "Is a directory");
            case FileInode file -> file;
        };
    }

    private static void checkRemovable(Path path, @Nullable Inode inode) throws DirectoryNotEmptyException {
        if (inode instanceof DirectoryInode directory && !directory.entries.isEmpty()) {
            throw new DirectoryNotEmptyException(path.toString());
        }
    }

    private void unlinkInode(@Nullable Inode inode) {
        if (inode instanceof FileInode file) {
            file.linked = false;
            reclaimIfUnused(file);
        }
    }

    private void reclaimIfUnused(FileInode file) {
        if (!file.linked && file.handleCount == 0) {
            usedBytes -= file.getAllocatedBytes();
        }
    }
}
