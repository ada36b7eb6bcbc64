package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.TimestampQuery;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads, lookups, uploads and streams use any copy, and wait for no local write. A batch's value is its offset. */
class FailoverReadTest {
    /** So many batches exceed the memory and the WAL. */
    private static final int UNCACHED_COUNT = 4_000;

    private static final int MISSED_COUNT = 50;

    private final TestCluster cluster = new TestCluster();
    private final SimulatedObjectStore store = new SimulatedObjectStore(cluster.scheduler);
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final List<TestBroker> replicas = List.of(first, second, third);

    private LongUnaryOperator timestampByOffset = offset -> 1_000 + offset;

    @BeforeEach
    void renewLeases() {
        replicas.forEach(broker -> broker.renewsLease = true);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 90})
    void leaderWithoutSpareSpaceServesItsAbsentRangeAndStoresNothing(int freePercent) {
        makeEveryReplicaIncomplete();
        first.setFreeSpace(freePercent);
        cluster.scheduler.runForMs(2_000);

        assertReadsAllRecords(first);
        assertThat(first.getLog().getRanges().getAbsentBytes()).isEqualTo(MISSED_COUNT * TestBroker.BATCH_SIZE);
    }

    @Test
    void lookupContinuesAcrossTheAbsentRangesOfAllReplicas() {
        makeEveryReplicaIncomplete();
        long endOffset = first.getLog().getEndOffset();

        for (long offset = 0; offset < endOffset; offset += 7) {
            assertThat(findOffset(new TimestampQuery.AtLeast(1_000 + offset, 0)))
                    .isEqualTo(offset);
        }
        assertThat(lookUp(new TimestampQuery.AtLeast(1_000 + endOffset, 0))).isEqualTo(new BatchLookup.NotFound());
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 60, 110, 149})
    void maximumTimestampIsFoundInAnyAbsentRange(int maxOffset) {
        timestampByOffset = offset -> offset == maxOffset || offset == maxOffset + 20 ? 1L << 50 : 1_000 + offset;
        makeEveryReplicaIncomplete();

        assertThat(findOffset(new TimestampQuery.Maximum(0))).isEqualTo(maxOffset);
    }

    @Test
    void leaderWithoutSpareSpaceUploadsItsAbsentRange() {
        makeEveryReplicaIncomplete();
        enableTiering();

        cluster.waitUntil(() -> first.getPartition().getRemoteEndOffset() == 3 * MISSED_COUNT);
        cluster.waitUntil(
                () -> replicas.stream().allMatch(broker -> broker.getLog().getSizeBytes() == 0));
        assertReadsAllRecords(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followersEvictWhileTheLeaderBypassesItsWal(boolean losesPower) {
        enableTiering();
        commitBatches(100);
        first.setDiskStalled(true);
        first.setReadsStalled(true);
        commitBatches(1);
        cluster.waitUntil(() -> first.directory.getHealth() == DirectoryHealth.DEGRADED);
        first.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.publishImage();
        cluster.acceptCompletenessChanges();
        commitBatches(UNCACHED_COUNT);
        assertThat(first.getLog().getBypass().isActive()).isTrue();

        cluster.waitUntil(
                () -> second.getLog().getSizeBytes() == 0 && third.getLog().getSizeBytes() == 0);
        assertReadsAllRecords(first);

        first.setDiskStalled(false);
        first.setReadsStalled(false);
        first.reportedHealth = DirectoryHealth.HEALTHY;
        if (losesPower) {
            cluster.scheduler.runForMs(500);
            first.process.crash();
            first.fileSystem.losePower();
            first.start();
            cluster.electLeader(2, List.of(2, 3));
            cluster.waitForCatchUp(1);
        }
        cluster.publishImage();
        cluster.waitUntil(
                () -> first.getLog().getRanges().isComplete() && first.getLog().getSizeBytes() == 0);
        assertReadsAllRecords(first);
    }

    @Test
    void laggingMemberGetsEvictedRecordsWithoutAController() {
        enableTiering();
        cluster.isolate(3);
        commitBatches(UNCACHED_COUNT);
        cluster.waitUntil(
                () -> first.getLog().getSizeBytes() == 0 && second.getLog().getSizeBytes() == 0);

        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(3);
        second.crash();
        commitBatches(1);
        assertReadsAllRecords(third);
    }

    /** Brokers 3, 1 and 2 each skip one third of the log in turn, without the space to backfill. Broker 1 leads. */
    private void makeEveryReplicaIncomplete() {
        for (TestBroker broker : replicas) {
            broker.maxCatchUpBytes = 1;
            broker.maxUsableBytesByPath = Map.of(
                    broker.directory.getPath(), broker.storageConfig.segments().reservedDiskBytes() * 19 / 10);
            broker.crash();
            broker.start();
        }
        for (TestBroker skipping : List.of(third, first, second)) {
            List<Integer> isr =
                    Stream.of(1, 2, 3).filter(id -> id != skipping.id).toList();
            cluster.isolate(skipping.id);
            cluster.electLeader(isr.getFirst(), isr);
            commitBatches(MISSED_COUNT);
            cluster.network.unblockAllLinks();
            cluster.waitForCatchUp(skipping.id);
        }
        cluster.incompleteReplicas = List.of(1, 2, 3);
        cluster.commitIsr(1, 2, 3);
        assertThat(replicas).noneMatch(broker -> broker.getLog().getRanges().isComplete());
    }

    private void enableTiering() {
        replicas.forEach(broker -> broker.connectObjectStore(store));
        cluster.topicConfig = TopicConfig.create(
                Map.of("remote.storage.enable", "true", "segment.bytes", "4096", "local.retention.ms", "1000"),
                Map.of());
        cluster.publishImage();
    }

    private void commitBatches(int batchCount) {
        TestBroker leader = cluster.getBroker(cluster.leader);
        for (int count = 0; count < batchCount; count++) {
            long offset = leader.getLog().getEndOffset();
            ByteBuf batch = leader.createBatch(offset, RecordBatches.NO_PRODUCER_ID, -1, -1);
            RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, timestampByOffset.applyAsLong(offset));
            assertThat(cluster.waitForResult(leader.appendBatch(batch, TestBroker.NO_CONNECTION)).error)
                    .isEqualTo(PartitionError.NONE);
        }
    }

    private static void assertReadsAllRecords(TestBroker broker) {
        assertThat(broker.readCommitted())
                .isEqualTo(LongStream.range(0, broker.getPartition().getHighWatermark())
                        .boxed()
                        .toList())
                .hasSizeGreaterThanOrEqualTo(3 * MISSED_COUNT);
    }

    private long findOffset(TimestampQuery query) {
        BatchLookup result = lookUp(query);
        assertThat(result).isInstanceOf(BatchLookup.Found.class);
        return RecordBatches.getBaseOffset(Unpooled.wrappedBuffer(((BatchLookup.Found) result).batch()), 0);
    }

    private BatchLookup lookUp(TimestampQuery query) {
        CompletableFuture<BatchLookup> result = new CompletableFuture<>();
        first.execute(() -> {
            if (query instanceof TimestampQuery.AtLeast atLeast) {
                first.getPartition().findBatchByTimestamp(atLeast.timestampMs(), 0, result::complete);
            } else {
                first.getPartition().findBatchWithMaxTimestamp(0, result::complete);
            }
        });
        return cluster.scheduler.runUntilComplete(result);
    }
}
