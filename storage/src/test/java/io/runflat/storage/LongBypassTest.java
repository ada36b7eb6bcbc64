package io.runflat.storage;

import static io.runflat.storage.LogConfig.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bypass can last for hours, so nothing may accumulate during it. */
final class LongBypassTest {
    private static final int BATCH_SIZE = 200;
    private static final int CHANGE_COUNT = 50_000;
    private static final long MAX_HEAP_GROWTH_BYTES = 2 << 20;

    private final SimulatedStorage storage = new SimulatedStorage(7).startDirectory();
    private final PartitionLog log = storage.createLog(0);

    @BeforeEach
    void startBypass() {
        storage.waitUntilDurable(log);
        setDiskStalled(true);
        log.getBypass().startBypass();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logStartsRetainNoHeap(boolean allowsDrops) {
        new TestBatch(1, 0, CHANGE_COUNT + 1, 2_000, 0, -1, -1).appendTo(log);
        log.advanceCommittedOffset(log.getEndOffset());
        if (allowsDrops) {
            log.getBypass().allowDrops();
        }
        List<Long> durableStartOffsets = new ArrayList<>();
        long initialBytes = measureHeapBytes();

        for (int count = 0; count < CHANGE_COUNT; count++) {
            long startOffset = count + 1L;
            log.advanceStartOffset(startOffset, this, () -> durableStartOffsets.add(startOffset));
        }

        assertThat(measureHeapBytes() - initialBytes).isLessThan(MAX_HEAP_GROWTH_BYTES);
        recoverDisk();
        assertThat(durableStartOffsets).containsExactly((long) CHANGE_COUNT);
        storage.restartAfterPowerLoss();
        assertThat(storage.findLog(0).getStartOffset()).isEqualTo(CHANGE_COUNT);
    }

    @Test
    void remoteHeadsRetainNoHeap() {
        log.getBypass().allowDrops();
        long initialBytes = measureHeapBytes();

        for (int count = 0; count < CHANGE_COUNT; count++) {
            commitBatch();
            assertThat(log.getRanges().getRemote().adoptHead(createHead())).isTrue();
        }
        storage.scheduler.runForMs(10);

        assertThat(measureHeapBytes() - initialBytes).isLessThan(MAX_HEAP_GROWTH_BYTES);
        RemoteHead head = log.getRemoteHead();
        log.getBypass().endBypass();
        assertThat(log.getRanges().getContiguousDurableOffset()).isZero();
        recoverDisk();
        assertThat(log.getRanges().getContiguousDurableOffset()).isEqualTo(CHANGE_COUNT);
        storage.restartAfterPowerLoss();
        assertThat(storage.findLog(0).getRemoteHead()).isEqualTo(head);
    }

    @Test
    void absentRangeCountGrowsLogarithmically() {
        log.setConfig(new LogConfig(UNLIMITED, UNLIMITED, 10 * BATCH_SIZE, Long.MAX_VALUE));
        log.getBypass().allowDrops();

        for (int count = 0; count < CHANGE_COUNT; count++) {
            commitBatch();
        }

        assertThat(log.getRanges().listAbsentRanges()).hasSizeLessThan(250);
    }

    @Test
    void retentionBytesAppliesToLargerAbsentRanges() {
        long retainedCount = 10_000;
        log.setConfig(new LogConfig(UNLIMITED, retainedCount * BATCH_SIZE, 10 * BATCH_SIZE, Long.MAX_VALUE));
        log.getBypass().allowDrops();

        for (int count = 0; count < CHANGE_COUNT; count++) {
            commitBatch();
            storage.scheduler.runForMs(1);
        }
        storage.scheduler.runForMs(1_000);

        assertThat(log.getEndOffset() - log.getStartOffset()).isBetween(retainedCount, retainedCount * 21 / 20);
    }

    @Test
    void journalUpdatesOnASlowDiskStartNoAbsentRange() {
        setDiskStalled(false);
        log.getBypass().allowDrops();

        for (int count = 0; count < 100; count++) {
            commitBatch();
            log.advanceStartOffset(0, () -> {});
            storage.scheduler.runForMs(10);
        }

        assertThat(log.getDurableOffset()).isEqualTo(100);
        assertThat(log.getRanges().listAbsentRanges()).hasSize(1);
        storage.restartAfterPowerLoss();
        assertThat(storage.findLog(0).getEndOffset()).isEqualTo(100);
    }

    @Test
    void producerSnapshotsOfRepeatedBypassesUseTheReserve() {
        for (int count = 0; count < 1_000 && log.getBypass().hasCapacity(BATCH_SIZE); count++) {
            log.getBypass().startBypass();
            log.getBypass().allowDrops();
            new TestBatch(1, log.getEndOffset(), 1, BATCH_SIZE, 0, count, 0).appendTo(log);
            log.advanceCommittedOffset(log.getEndOffset());
            log.getBypass().endBypass();
        }

        assertThat(storage.getStore(0).getUnsyncedBytes())
                .isLessThan(2 * storage.config.memory().budgetBytes());
        recoverDisk();
        assertThat(storage.getStore(0).hasCapacity(BATCH_SIZE)).isTrue();
    }

    private void commitBatch() {
        TestBatch.createNext(log, BATCH_SIZE, 0).appendTo(log);
        log.advanceCommittedOffset(log.getEndOffset());
    }

    private RemoteHead createHead() {
        long endOffset = log.getCommittedOffset();
        EpochMarker marker = log.listEpochMarkers(new OffsetRange(0, endOffset)).getLast();
        ObjectKey key = new ObjectKey(endOffset, marker.epoch(), 0, marker.epoch(), 1);
        return new RemoteHead(new ManifestEntry(key, 0, 1, 0, endOffset, 0, 0, 0), marker, 0);
    }

    private void setDiskStalled(boolean isStalled) {
        storage.walLoop.setStalled(isStalled);
        storage.backgroundLoop.setStalled(isStalled);
    }

    private void recoverDisk() {
        setDiskStalled(false);
        storage.scheduler.runForMs(1_000);
    }

    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
