package io.runflat.testkit.file;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A file whose durable content follows its current content by a list of unsynced changes. */
final class FileInode implements Inode {
    private static final int SECTOR_SIZE = 512;

    private sealed interface Change {}

    private record BlockWrite(int index, byte[] block, long endPosition) implements Change {}

    private record Truncation(long size) implements Change {}

    final FileContent current = new FileContent();
    final FileContent durable = new FileContent();
    private final List<Change> unsyncedChanges = new ArrayList<>();
    private final BitSet unreadableBlocks = new BitSet();
    int handleCount;
    boolean linked = true;
    boolean locked;

    long getAllocatedBytes() {
        return (long) FileContent.countBlocks(current.getSize()) * BLOCK_SIZE;
    }

    void markBlockUnreadable(long position) {
        unreadableBlocks.set((int) (position / BLOCK_SIZE));
    }

    boolean hasUnreadableBlock(long position, int byteCount) {
        int index = unreadableBlocks.nextSetBit((int) (position / BLOCK_SIZE));
        return byteCount > 0 && index >= 0 && (long) index * BLOCK_SIZE < position + byteCount;
    }

    /** The kernel reads a block before it writes a part of it. */
    boolean needsUnreadableBlock(long position, int byteCount) {
        return (position % BLOCK_SIZE != 0 && hasUnreadableBlock(position, 1))
                || ((position + byteCount) % BLOCK_SIZE != 0 && hasUnreadableBlock(position + byteCount, 1));
    }

    /** Consumes {@code byteCount} bytes of {@code source}. */
    void write(ByteBuffer source, long position, int byteCount) {
        for (long next = position; next < position + byteCount; ) {
            int index = (int) (next / BLOCK_SIZE);
            int offset = (int) (next % BLOCK_SIZE);
            int length = (int) Math.min(BLOCK_SIZE - offset, position + byteCount - next);
            byte[] block = length == BLOCK_SIZE
                    ? new byte[BLOCK_SIZE]
                    : current.getBlock(index).clone();
            source.get(block, offset, length);
            unreadableBlocks.clear(index);
            next += length;
            current.setBlock(index, block, next);
            long endPosition = Math.min(current.getSize(), (index + 1L) * BLOCK_SIZE);
            unsyncedChanges.add(new BlockWrite(index, block, endPosition));
        }
    }

    void truncate(long size) {
        current.resize(size);
        unsyncedChanges.add(new Truncation(size));
    }

    /** Like O_DSYNC, persists the size changes and the blocks in the range, but no other block. */
    void syncRange(long startPosition, long endPosition, Consumer<byte[]> listener) {
        boolean resized = unsyncedChanges.stream().anyMatch(Truncation.class::isInstance);
        List<Change> changes = List.copyOf(unsyncedChanges);
        unsyncedChanges.clear();
        BitSet changedBlocks = new BitSet();
        for (Change change : changes) {
            switch (change) {
                case Truncation(long size) -> durable.resize(size);
                case BlockWrite write -> {
                    if (resized || (write.endPosition() > startPosition && write.endPosition() <= endPosition)) {
                        durable.setBlock(write.index(), write.block(), write.endPosition());
                        changedBlocks.set(write.index());
                    } else {
                        unsyncedChanges.add(write);
                    }
                }
            }
        }
        reportDurableBytes(changedBlocks, listener);
    }

    /** Reports one range, because a compressed batch can be recognized only in consecutive blocks. */
    private void reportDurableBytes(BitSet changedBlocks, Consumer<byte[]> listener) {
        if (!changedBlocks.isEmpty()) {
            int firstIndex = changedBlocks.nextSetBit(0);
            ByteBuffer bytes = ByteBuffer.allocate((changedBlocks.length() - firstIndex) * BLOCK_SIZE);
            for (int index = firstIndex; index < changedBlocks.length(); index++) {
                bytes.put(durable.getBlock(index));
            }
            listener.accept(bytes.array());
        }
    }

    /**
     * Persists each unsynced sector with {@code probability} and forgets the rest. A lost sector keeps its old content,
     * or is zero if the file grew over it.
     */
    void persistRandomSubset(RandomGenerator random, double probability, Consumer<byte[]> listener) {
        BitSet changedBlocks = new BitSet();
        for (Change change : unsyncedChanges) {
            switch (change) {
                case Truncation(long size) -> {
                    if (random.nextDouble() < probability) {
                        durable.resize(size);
                    }
                }
                case BlockWrite write -> persistRandomSectors(write, random, probability, changedBlocks);
            }
        }
        unsyncedChanges.clear();
        reportDurableBytes(changedBlocks, listener);
    }

    private void persistRandomSectors(
            BlockWrite write, RandomGenerator random, double probability, BitSet changedBlocks) {
        byte[] block = durable.getBlock(write.index()).clone();
        boolean persisted = probability > 0 && random.nextBoolean();
        boolean torn = random.nextBoolean();
        boolean keepsSector = random.nextDouble() < probability;
        for (int offset = 0; offset < BLOCK_SIZE; offset += SECTOR_SIZE) {
            if (torn ? random.nextDouble() < probability : keepsSector) {
                System.arraycopy(write.block(), offset, block, offset, SECTOR_SIZE);
                persisted = true;
            }
        }
        if (persisted) {
            durable.setBlock(write.index(), block, write.endPosition());
            changedBlocks.set(write.index());
        }
    }

    @Override
    public FileInode copyDurableState() {
        FileInode copy = new FileInode();
        copy.durable.copyFrom(durable);
        copy.current.copyFrom(durable);
        return copy;
    }

    @Override
    public void revertToDurableState() {
        unsyncedChanges.clear();
        current.copyFrom(durable);
    }
}
