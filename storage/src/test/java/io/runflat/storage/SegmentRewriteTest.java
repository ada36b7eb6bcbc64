package io.runflat.storage;

import static io.runflat.storage.Version1Directory.FIRST_OFFSET_OF_SECOND_BLOCK;
import static io.runflat.storage.Version1Directory.assertLogsAreWhole;
import static io.runflat.storage.Version1Directory.createBatches;
import static io.runflat.storage.Version1Directory.findSegment;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.file.FormatVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The scrub gives the segments of the {@link Version1Directory} trailers. */
final class SegmentRewriteTest {
    private static final long SCRUB_MS = 3_000;
    private static final int SEGMENT_HEADER_SIZE = 16;

    @Test
    void rewritesEachSegmentOnceAndKeepsItsRecordsAndWriteTime() throws IOException {
        SimulatedStorage storage = createStorage(1);
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(16 << 10, 500));
        // Long enough to put the write times on the cluster's timeline, and too short for a rewrite of log 0.
        storage.startDirectory().scheduler.runForMs(SCRUB_MS);
        List<HeldRange> ranges = storage.findLog(0).getRanges().listHeldRanges();
        assertThat(storage.listFiles(".repair")).hasSize(2);

        storage.scheduler.runForMs(60_000);

        assertOnlyTheLostRangeRemainsOld(storage);
        assertThat(storage.findLog(0).getRanges().listHeldRanges()).startsWith(ranges.toArray(HeldRange[]::new));
        List<Path> segments = storage.listFiles(".log");
        storage.restartAfterPowerLoss();
        storage.scheduler.runForMs(60_000);
        assertThat(storage.listFiles(".log")).containsAll(segments);
        assertLogsAreWhole(storage);
    }

    static LongStream listDelaysMs() {
        return LongStream.range(0, 100).map(index -> 5 * index);
    }

    @ParameterizedTest
    @MethodSource("listDelaysMs")
    void continuesAfterAPowerLoss(long delayMs) throws IOException {
        SimulatedStorage storage = createStorage(delayMs).startDirectory();
        storage.scheduler.runForMs(delayMs);

        storage.restartAfterPowerLoss();

        assertLogsAreWhole(storage);
        storage.scheduler.runForMs(SCRUB_MS);
        assertOnlyTheLostRangeRemainsOld(storage);
        assertLogsAreWhole(storage);
    }

    /** Compaction or a repair replaces a part of the segment, starting at each of the rewrite's last tasks. */
    @Test
    void doesNotUndoAnotherReplacement() throws IOException {
        SimulatedStorage undisturbed = createStorage(1).startDirectory();
        Path oldSegment = findSegment(undisturbed, 0, 0);
        AtomicInteger taskCount = new AtomicInteger();
        undisturbed.scheduler.runUntil(
                () -> taskCount.incrementAndGet() > 0
                        && !undisturbed.listFiles(".log").contains(oldSegment),
                SCRUB_MS);

        for (int taskIndex = Math.max(0, taskCount.get() - 100); taskIndex < taskCount.get(); taskIndex++) {
            SimulatedStorage storage = createStorage(1).startDirectory();
            AtomicInteger remainingCount = new AtomicInteger(taskIndex);
            storage.scheduler.runUntil(() -> remainingCount.getAndDecrement() <= 0, SCRUB_MS);
            List<TestBatch> batches = new ArrayList<>(createBatches(0, 70, 1_100));
            batches.set(0, createBatches(0, 1, 100).getFirst());

            storage.repairRange(storage.findLog(0), batches.subList(0, 1));
            storage.scheduler.runForMs(SCRUB_MS);

            storage.assertLogEndsWith(storage.findLog(0), batches);
            assertOnlyTheLostRangeRemainsOld(storage);
        }
    }

    @Test
    void leavesACorruptRangeToTheRepair() throws IOException {
        SimulatedStorage storage = createStorage(1);
        storage.fileSystem.corruptByte(findSegment(storage, 2, 0), 5_200);
        PartitionLog log = storage.startDirectory().findLog(2);
        storage.scheduler.runForMs(SCRUB_MS);

        OffsetRange corrupt = log.getDamage().findCorruptRange(20);
        assertThat(storage.readOnce(log, corrupt.startOffset(), 1, Unpooled.buffer()))
                .isEqualTo(ReadStatus.FAILED);
        assertThat(readFormatVersion(storage, findSegment(storage, 2, corrupt.endOffset())))
                .isEqualTo(FormatVersion.CURRENT);

        storage.repairRange(log, createBatches(corrupt.startOffset(), corrupt.endOffset(), 200));
        assertLogsAreWhole(storage);
    }

    @Test
    void waitsForTheAuditAndKeepsItsReplacement() throws IOException {
        SimulatedStorage storage = createStorageWithForeignBlock().startDirectory();
        PartitionLog log = storage.findLog(2);
        Path oldSegment = findSegment(storage, 2, 0);
        Queue<Consumer<Boolean>> callbacks = new ArrayDeque<>();
        RangeAuditor acceptingAuditor = log.getRanges().getAuditor();
        log.getRanges().setAuditor((range, callback) -> {
            if (range.containsOffset(FIRST_OFFSET_OF_SECOND_BLOCK)) {
                callbacks.add(callback);
            } else {
                acceptingAuditor.auditRange(range, callback);
            }
        });

        storage.scheduler.runUntil(() -> !callbacks.isEmpty(), SCRUB_MS);
        callbacks.remove().accept(false);
        storage.scheduler.runUntil(() -> !callbacks.isEmpty(), SCRUB_MS);
        assertThat(storage.listFiles(".log")).contains(oldSegment);
        storage.repairRange(log, createBatches(FIRST_OFFSET_OF_SECOND_BLOCK, 50, 200));
        callbacks.remove().accept(true);
        storage.scheduler.runForMs(SCRUB_MS);

        assertOnlyTheLostRangeRemainsOld(storage);
        assertLogsAreWhole(storage);
    }

    @Test
    void waitsForSpareSpace() throws IOException {
        SimulatedStorage storage = createStorage(1);
        long capacityBytes = storage.fileSystem.getTotalBytes(SimulatedStorage.PATH);
        StorageConfig config = storage.config;
        storage.config = config.withScrub(StorageConfig.Scrub.DISABLED);
        storage.startDirectory();
        long usedBytes = capacityBytes - storage.fileSystem.getUsableBytes(SimulatedStorage.PATH);
        for (long freeBytes = 1 << 20; storage.directory.hasSpareSpace(); freeBytes -= 8 * FileSystem.BLOCK_SIZE) {
            storage.fileSystem.setCapacityBytes(usedBytes + freeBytes);
            storage.scheduler.runForMs(SCRUB_MS);
        }

        storage.config = config;
        storage.restartAfterPowerLoss();
        storage.scheduler.runForMs(SCRUB_MS);

        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        assertThat(storage.listFiles(".repair")).hasSize(2);

        storage.fileSystem.setCapacityBytes(capacityBytes);
        storage.scheduler.runForMs(SCRUB_MS);
        assertOnlyTheLostRangeRemainsOld(storage);
    }

    /** The foreign batches have equal offsets, epochs, sizes and timestamps, so only a trailer reveals them. */
    @Test
    void foreignBytesAreNotServedAfterTheRewrite() throws IOException {
        SimulatedStorage other = createStorageWithForeignBlock().startDirectory();
        SimulatedStorage storage = createStorage(1).startDirectory();
        other.scheduler.runForMs(SCRUB_MS);
        storage.scheduler.runForMs(SCRUB_MS);
        Path segment = findSegmentWithOffset20(storage);
        storage.closeDirectory();

        byte[] foreignFile = DirectoryImage.readFile(other, findSegmentWithOffset20(other));
        byte[] ownFile = DirectoryImage.readFile(storage, segment);
        System.arraycopy(ownFile, 0, foreignFile, 0, SEGMENT_HEADER_SIZE);
        try (FileHandle file = storage.fileSystem.openFile(segment, FileSystem.OpenMode.BUFFERED)) {
            file.write(ByteBuffer.wrap(foreignFile), 0);
        }

        PartitionLog log = storage.startDirectory().findLog(2);
        assertThat(storage.readOnce(log, FIRST_OFFSET_OF_SECOND_BLOCK, 1, Unpooled.buffer()))
                .isEqualTo(ReadStatus.FAILED);
    }

    /**
     * A protocol limit: these files are also what format version 1 wrote for a log with the other records, which must
     * be served.
     */
    @Test
    void keepsABlockThatMayHaveBeenForeignBeforeTheRewrite() throws IOException {
        SimulatedStorage storage = createStorageWithForeignBlock().startDirectory();
        storage.scheduler.runForMs(SCRUB_MS);

        ByteBuf output = Unpooled.buffer();
        storage.readOnce(storage.findLog(2), FIRST_OFFSET_OF_SECOND_BLOCK, 1, output);
        assertThat(output)
                .isEqualTo(new TestBatch(1, FIRST_OFFSET_OF_SECOND_BLOCK, 1, 200, FIRST_OFFSET_OF_SECOND_BLOCK, -1, 7)
                        .encodeBatch());
        assertOnlyTheLostRangeRemainsOld(storage);
    }

    private static SimulatedStorage createStorage(long seed) throws IOException {
        SimulatedStorage storage = new SimulatedStorage(seed);
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(1 << 20, 500));
        Version1Directory.extractTo(storage);
        return storage;
    }

    private static SimulatedStorage createStorageWithForeignBlock() throws IOException {
        SimulatedStorage storage = createStorage(2);
        Version1Directory.writeForeignBytes(
                storage, FileSystem.BLOCK_SIZE, FileSystem.BLOCK_SIZE, FIRST_OFFSET_OF_SECOND_BLOCK, 0);
        return storage;
    }

    private static Path findSegmentWithOffset20(SimulatedStorage storage) {
        return findSegment(storage, 2, storage.findLog(2).getRanges().findRangeStart(20));
    }

    private static void assertOnlyTheLostRangeRemainsOld(SimulatedStorage storage) throws IOException {
        List<Path> oldSegments = new ArrayList<>();
        for (Path segment : storage.listFiles(".log")) {
            if (readFormatVersion(storage, segment) != FormatVersion.CURRENT) {
                oldSegments.add(segment);
            }
        }
        assertThat(oldSegments).singleElement().asString().endsWith("-2_0_e6c5fbc91a3fc5d6.log");
        assertThat(storage.listFiles(".repair")).isEmpty();
    }

    private static int readFormatVersion(SimulatedStorage storage, Path segment) throws IOException {
        return ByteBuffer.wrap(DirectoryImage.readFile(storage, segment)).getInt(Integer.BYTES);
    }
}
