package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The compaction of one log frees no shared file, because each also holds batches of other logs. */
final class SharedFileCompactionTest {
    private static final int BATCH_SIZE = 16_000;
    private static final int OUTPUT_BATCH_SIZE = 12_000;
    private static final int BATCH_COUNT = 60;

    private final SimulatedStorage storage = new SimulatedStorage(6);

    /** With four logs, the output that fits leaves too little garbage to start the copies by itself. */
    @ParameterizedTest
    @CsvSource({"4, 100", "8, 100", "4, 0", "8, 0"})
    void compactionOfAFullDirectoryLeavesTheSpaceForCopies(int logCount, int freeReservePercent) {
        storage.config = storage.config.withSharing(new StorageConfig.Sharing(1_024, 0.2, 4, 1 << 24));
        storage.startDirectory();
        List<PartitionLog> logs =
                IntStream.range(0, logCount).mapToObj(storage::createLog).toList();
        for (int count = 0; count < BATCH_COUNT; count++) {
            logs.forEach(log -> storage.appendCommittedBatches(log, 1, BATCH_SIZE));
        }
        storage.scheduler.runForMs(10_000);
        long usedBytes = storage.fileSystem.getTotalBytes(SimulatedStorage.PATH)
                - storage.fileSystem.getUsableBytes(SimulatedStorage.PATH);
        long spanBytes = (long) storage.config.sharing().spanFileCount()
                * storage.config.wal().fileBytes();
        storage.fileSystem.setCapacityBytes(
                usedBytes + spanBytes + storage.config.segments().reservedDiskBytes() * freeReservePercent / 100);
        storage.scheduler.runUntil(() -> !storage.getStore(0).hasCapacity(1), 1_000);

        for (int pass = 0; pass < 20; pass++) {
            logs.forEach(this::compactRanges);
            storage.scheduler.runForMs(500);
        }

        assertThat(storage.getStore(0).hasCapacity(1)).isTrue();
        assertThat(logs).map(PartitionLog::getSizeBytes).containsOnly((long) BATCH_COUNT * OUTPUT_BATCH_SIZE);
    }

    /** Shrinks each batch to {@link #OUTPUT_BATCH_SIZE}, and skips a range whose output is rejected. */
    private void compactRanges(PartitionLog log) {
        for (HeldRange held : log.getRanges().listHeldRanges()) {
            long startOffset = held.range().startOffset();
            long endOffset = held.range().endOffset();
            if (held.sizeBytes() > (endOffset - startOffset) * OUTPUT_BATCH_SIZE) {
                List<TestBatch> output = LongStream.range(startOffset, endOffset)
                        .mapToObj(offset -> new TestBatch(log.getEndEpoch(), offset, 1, OUTPUT_BATCH_SIZE, 0, -1, -1))
                        .toList();
                RangeWriter writer = log.getRanges().createWriter(startOffset, endOffset, WorkClass.NEEDED_COMPACTION);
                writer.appendData(TestBatch.encodeBatches(output), () -> {});
                CompletableFuture<Boolean> replaced = new CompletableFuture<>();
                writer.commitRange(null, replaced::complete);
                storage.scheduler.runUntilComplete(replaced);
            }
        }
    }
}
