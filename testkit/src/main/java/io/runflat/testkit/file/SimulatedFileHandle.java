package io.runflat.testkit.file;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.testkit.file.SimulatedDiskFaults.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;

final class SimulatedFileHandle implements FileHandle {
    private final SimulatedFileSystem fileSystem;
    private final SimulatedDiskFaults faults;
    private final FileInode file;
    private final String path;
    private final OpenMode mode;
    private boolean open = true;
    private boolean holdsLock;

    SimulatedFileHandle(SimulatedFileSystem fileSystem, FileInode file, String path, OpenMode mode) {
        this.fileSystem = fileSystem;
        this.faults = fileSystem.getFaults();
        this.file = file;
        this.path = path;
        this.mode = mode;
        file.handleCount++;
    }

    @Override
    public int read(ByteBuffer destination, long position) throws IOException {
        checkOpen();
        checkAlignment(position, destination.remaining());
        faults.checkOperation(Operation.READ, path);
        if (file.hasUnreadableBlock(position, destination.remaining())) {
            faults.throwFault(Operation.READ, path);
        }
        return file.current.read(destination, position);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
        checkWritable();
        int length = source.remaining();
        checkAlignment(position, length);
        if (file.needsUnreadableBlock(position, length)) {
            faults.throwFault(Operation.WRITE, path);
        }
        boolean failing = faults.drawFault(Operation.WRITE, path);
        long allocatedBytes = file.getAllocatedBytes();
        int byteCount = Math.clamp(allocatedBytes + fileSystem.getFreeBytes() - position, 0, length);
        if (failing && fileSystem.getRandom().nextBoolean()) {
            byteCount = fileSystem.getRandom().nextInt(byteCount / BLOCK_SIZE + 1) * BLOCK_SIZE;
        }
        file.write(source, position, byteCount);
        fileSystem.addUsedBytes(file.getAllocatedBytes() - allocatedBytes);
        if (failing) {
            faults.throwFault(Operation.WRITE, path);
        }
        if (byteCount < length) {
            throw new DiskFullException("No space for " + length + " bytes at position " + position + " of " + path);
        }
        if (mode == OpenMode.DIRECT_SYNC_WRITE) {
            file.syncRange(position, position + length, fileSystem.getDurabilityListener());
        }
    }

    /** An I/O error drops unsynced data. As in Linux, the page cache still returns it and a retry does not write it. */
    @Override
    public void sync() throws IOException {
        checkOpen();
        if (faults.drawFault(Operation.SYNC, path)) {
            if (!faults.hasCrashed()) {
                dropUnsyncedData();
            }
            faults.throwFault(Operation.SYNC, path);
        }
        file.syncRange(0, Long.MAX_VALUE, fileSystem.getDurabilityListener());
    }

    @Override
    public long getSize() throws IOException {
        checkOpen();
        return file.current.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
        checkWritable();
        faults.checkOperation(Operation.METADATA, path);
        if (size < file.current.getSize()) {
            long allocatedBytes = file.getAllocatedBytes();
            file.truncate(size);
            fileSystem.addUsedBytes(file.getAllocatedBytes() - allocatedBytes);
        }
    }

    @Override
    public boolean tryLock() throws IOException {
        checkOpen();
        holdsLock |= !file.locked;
        file.locked = true;
        return holdsLock;
    }

    @Override
    public void close() {
        if (open) {
            open = false;
            file.locked &= !holdsLock;
            file.handleCount--;
            fileSystem.releaseHandle(this, file);
        }
    }

    private void dropUnsyncedData() {
        file.persistRandomSubset(fileSystem.getRandom(), 0.5, fileSystem.getDurabilityListener());
        if (mode.isDirect()) {
            long allocatedBytes = file.getAllocatedBytes();
            file.revertToDurableState();
            fileSystem.addUsedBytes(file.getAllocatedBytes() - allocatedBytes);
        }
    }

    private void checkOpen() throws ClosedChannelException {
        if (!open) {
            throw new ClosedChannelException();
        }
    }

    private void checkWritable() throws ClosedChannelException {
        checkOpen();
        if (mode.isReadOnly()) {
            throw new NonWritableChannelException();
        }
    }

    /** Unchecked, so that the caller cannot mistake its own bug for a failed disk. */
    private void checkAlignment(long position, int length) {
        if (position < 0 || (mode.isDirect() && (position % BLOCK_SIZE != 0 || length % BLOCK_SIZE != 0))) {
            throw new IllegalArgumentException(
                    "Invalid " + mode + " access to " + path + ": position " + position + ", length " + length);
        }
    }
}
