package io.runflat.storage;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.file.Checksums;
import io.runflat.testkit.file.DiskSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A closed data directory, and the means to give an edited file correct checksums. The layouts are repeated here on
 * purpose, so that a change of the format fails a test.
 */
final class DirectoryImage {
    private static final int FRAME_HEADER_SIZE = 48;
    private static final int FRAME_MAGIC = 0x5246574C;
    private static final int RECORD_HEADER_SIZE = 9;
    private static final int INDEX_ENTRY_SIZE = 28;
    private static final int SEGMENT_HEADER_SIZE = 16;
    private static final int REFERENCE_SIZE = 61;
    private static final byte REFERENCE_TAG = (byte) 0xFE;
    private static final byte PADDING = (byte) 0xFF;

    final DirectoryId directoryId;

    /** The content of partition 0, which starts at offset 0 and is mostly in one segment. */
    final byte[] expectedBatches;

    final boolean hasReferences;

    private final DiskSnapshot snapshot;
    private final StorageConfig config;
    private final long walSalt;

    private DirectoryImage(SimulatedStorage storage, List<TestBatch> batches) throws IOException {
        storage.closeDirectory();
        directoryId = storage.directory.getId();
        expectedBatches = ByteBufUtil.getBytes(TestBatch.encodeBatches(batches));
        hasReferences = !storage.listFiles(".copy").isEmpty();
        config = storage.config;
        walSalt = ByteBuffer.wrap(readFile(storage, SimulatedStorage.PATH.resolve("identity")))
                .getLong(24);
        snapshot = storage.fileSystem.takeSnapshot();
    }

    /** Has every type of checkpoint record, and WAL entries for every operation on a log. */
    static DirectoryImage createWithRecycledFiles() throws IOException {
        SimulatedStorage storage = new SimulatedStorage(1).startDirectory();
        PartitionLog log = storage.createLog(0);
        PartitionLog idempotentLog = storage.createLog(1);
        new TestBatch(1, 0, 2, 100, storage.process.getWallClockMs(), 7, 0).appendTo(idempotentLog);
        idempotentLog.advanceCommittedOffset(2);
        storage.appendBatch(idempotentLog, 100);
        List<TestBatch> batches = new ArrayList<>();
        Path checkpoint = SimulatedStorage.PATH.resolve("checkpoint");
        byte[] emptyCheckpoint = readFile(storage, checkpoint);
        while (Arrays.equals(readFile(storage, checkpoint), emptyCheckpoint)) {
            batches.addAll(storage.appendCommittedBatches(log, 1, 150));
        }
        batches.addAll(storage.appendCommittedBatches(log, 2, 150));
        writeEveryEntryType(storage, idempotentLog);
        return new DirectoryImage(storage, batches);
    }

    /**
     * Partition 0 has batches in a copy file, in a repair file, in old shared files and in those that recovery replays.
     */
    static DirectoryImage createWithSharedFiles() throws IOException {
        SimulatedStorage storage = new SimulatedStorage(1);
        storage.config = storage.config.withSharing(new StorageConfig.Sharing(1_024, 0.2, 2, 128 * 1024));
        PartitionLog log = storage.startDirectory().createLog(0);
        PartitionLog deletedLog = storage.createLog(1);
        List<TestBatch> batches = new ArrayList<>();
        while (storage.listFiles(".copy").isEmpty()) {
            batches.addAll(storage.appendCommittedBatches(log, 1, 1_100));
            storage.appendCommittedBatches(deletedLog, 1, 12_000);
            deletedLog.advanceStartOffset(deletedLog.getCommittedOffset(), () -> {});
        }
        storage.getStore(1).deleteLog(deletedLog);
        batches.addAll(storage.appendCommittedBatches(log, 40, 3_000));
        storage.closeDirectory();
        storage.fileSystem.corruptByte(storage.listFiles(".copy").getFirst(), 100);
        log = storage.startDirectory().findLog(0);
        storage.readToEnd(log, 0);
        OffsetRange range = log.getDamage().findCorruptRange(0);
        storage.repairRange(log, batches.subList((int) range.startOffset(), (int) range.endOffset()));
        storage.assertLogEndsWith(log, batches);

        return new DirectoryImage(storage, batches);
    }

    private static void writeEveryEntryType(SimulatedStorage storage, PartitionLog log) {
        log.truncateTo(new LogPosition(1, 2));
        log.appendEpochMarker(2);
        storage.appendCommittedBatches(log, 1, 20_000);
        log.advanceStartOffset(2, () -> {});
        PartitionLog follower = storage.createLog(2);
        follower.resetTo(log.createSnapshot());
        storage.getStore(3).deleteLog(storage.createLog(3));
        storage.scheduler.runForMs(20);
    }

    SimulatedStorage createStorage() {
        SimulatedStorage storage = new SimulatedStorage(2);
        storage.config = config.withScrub(new StorageConfig.Scrub(1 << 30, 1_000));
        storage.fileSystem.restoreSnapshot(snapshot);
        return storage;
    }

    static byte[] readFile(SimulatedStorage storage, Path path) throws IOException {
        try (FileHandle file = storage.fileSystem.openFile(path, OpenMode.BUFFERED)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
            file.read(content, 0);
            return content.array();
        }
    }

    /** Batches in a segment keep their checksums, so whatever is served from it must be the original. */
    void correctChecksums(Path path, ByteBuffer content) {
        String name = path.getFileName().toString();
        if (name.equals("identity") && content.limit() >= Integer.BYTES) {
            int index = content.limit() - Integer.BYTES;
            content.putInt(index, Checksums.computeChecksum(0, content, 0, index));
        } else if (name.equals("checkpoint")) {
            correctRecords(content);
        } else if (name.endsWith(".wal") || name.endsWith(".data")) {
            correctFrames(content);
        } else if (name.endsWith(".log")) {
            correctReferences(content, parseSegmentId(name));
        } else if (name.endsWith(".index")) {
            long segmentId = parseSegmentId(name);
            for (int index = INDEX_ENTRY_SIZE; index + INDEX_ENTRY_SIZE <= content.limit(); index += INDEX_ENTRY_SIZE) {
                content.putInt(index + 24, Checksums.computeChecksum(segmentId, content, index, 24));
            }
        }
    }

    private static long parseSegmentId(String name) {
        return Long.parseUnsignedLong(name.substring(name.lastIndexOf('_') + 1, name.indexOf('.')), 16);
    }

    private static void correctReferences(ByteBuffer content, long segmentId) {
        for (long position = SEGMENT_HEADER_SIZE; position + REFERENCE_SIZE <= content.limit(); ) {
            int index = (int) position;
            if (content.get(index) == REFERENCE_TAG) {
                int length = REFERENCE_SIZE - Integer.BYTES;
                content.putInt(index + length, Checksums.computeChecksum(segmentId, content, index, length));
                position += REFERENCE_SIZE;
            } else {
                position += content.get(index) == PADDING ? 1 : 12 + Integer.toUnsignedLong(content.getInt(index + 8));
            }
        }
    }

    private static void correctRecords(ByteBuffer content) {
        for (int index = 0; index + RECORD_HEADER_SIZE <= content.limit(); ) {
            int length = content.getInt(index);
            if (length <= 0 || length > content.limit() - index - RECORD_HEADER_SIZE) {
                return;
            }
            long salt = (long) index << Byte.SIZE | Byte.toUnsignedInt(content.get(index + 8));
            content.putInt(index + 4, Checksums.computeChecksum(salt, content, index + RECORD_HEADER_SIZE, length));
            index += RECORD_HEADER_SIZE + length;
        }
    }

    private void correctFrames(ByteBuffer content) {
        for (int index = 0; index + BLOCK_SIZE <= content.limit(); index += BLOCK_SIZE) {
            if (content.getInt(index) == FRAME_MAGIC) {
                int payloadIndex = index + FRAME_HEADER_SIZE;
                int payloadBytes = Math.clamp(content.getInt(index + 32), 0, content.limit() - payloadIndex);
                long sequence = content.getLong(index + 8);
                content.putInt(index + 40, Checksums.computeChecksum(sequence, content, payloadIndex, payloadBytes));
                content.putInt(index + 44, Checksums.computeChecksum(walSalt, content, index, 44));
            }
        }
    }
}
