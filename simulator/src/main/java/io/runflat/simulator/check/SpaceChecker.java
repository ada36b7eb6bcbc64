package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.check.SpaceHistory.Acknowledgment;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.BatchLookup;
import io.runflat.testkit.SimulationScheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * The progress that a lack of disk space must not prevent. It uses the clients' histories and the sizes of the volumes.
 * Each method runs the simulation until its condition holds.
 */
public final class SpaceChecker {
    public static final long MAX_WAIT_MS = 5_000;

    private static final long POLL_INTERVAL_MS = 20;
    private static final int READ_BYTES = 1 << 20;
    private static final int LOOKUP_COUNT = 20;

    private final SimulatedCluster cluster;
    private final SimulationScheduler scheduler;
    private final HistoryChecker history;
    private final Map<Object, Runnable> invariants = new LinkedHashMap<>();

    public SpaceChecker(SimulatedCluster cluster, HistoryChecker history) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.history = history;
    }

    /** From now on, the topic must acknowledge a batch at least every {@link #MAX_WAIT_MS}. */
    public void requireContinuousWrites(SpaceHistory topic) {
        long startMs = scheduler.getNowMs();
        invariants.put(
                topic,
                () -> checkPromise(
                        scheduler.getNowMs() - Math.max(startMs, topic.getLastTimeMs()) <= MAX_WAIT_MS,
                        "Space: %s has acknowledged nothing since %d ms. Used bytes: %s",
                        topic.getTopicName(),
                        topic.getLastTimeMs(),
                        listUsedBytes()));
    }

    /** From now on, no directory may stay full for {@link #MAX_WAIT_MS}. A pass's output can fill one briefly. */
    public void prohibitFullDirectories() {
        for (SimulatedBroker broker : cluster.getBrokers()) {
            AtomicLong lastSpaceMs = new AtomicLong(scheduler.getNowMs());
            invariants.put(broker, () -> {
                if (broker.getDisks().stream()
                        .map(broker::findDirectory)
                        .noneMatch(directory -> directory != null && directory.getHealth() == DirectoryHealth.FULL)) {
                    lastSpaceMs.set(scheduler.getNowMs());
                }
                checkPromise(
                        scheduler.getNowMs() - lastSpaceMs.get() <= MAX_WAIT_MS,
                        "Space: a backlog has kept %s full since %d ms",
                        broker,
                        lastSpaceMs.get());
            });
        }
    }

    public void permitWaits(SpaceHistory topic) {
        invariants.remove(topic);
    }

    public void waitUntil(String description, long timeoutMs, BooleanSupplier condition) {
        long deadlineMs = scheduler.getNowMs() + timeoutMs;
        while (!condition.getAsBoolean()) {
            checkPromise(
                    scheduler.getNowMs() < deadlineMs,
                    "Space: timeoutMs=%d expired before %s. Used bytes: %s",
                    timeoutMs,
                    description,
                    listUsedBytes());
            scheduler.runForMs(POLL_INTERVAL_MS);
            invariants.values().forEach(Runnable::run);
        }
    }

    public void runForMs(long durationMs) {
        long endMs = scheduler.getNowMs() + durationMs;
        waitUntil("the end of the delay", 2 * durationMs, () -> scheduler.getNowMs() >= endMs);
    }

    public void waitForAcknowledgment(SpaceHistory topic, long timeoutMs) {
        long startMs = scheduler.getNowMs();
        waitUntil(topic.getTopicName() + " acknowledged a batch", timeoutMs, () -> topic.getLastTimeMs() > startMs);
    }

    /** The transaction is the first batch of {@code topic}, and times out by {@code expiryTimeMs}. */
    public void waitForTransactionEnd(SpaceHistory topic, long expiryTimeMs) {
        AtomicBoolean hasEnded = new AtomicBoolean();
        waitUntil("the transaction ended", expiryTimeMs + MAX_WAIT_MS - scheduler.getNowMs(), () -> {
            runOnLeader(
                    topic, (_, leader) -> hasEnded.set(leader.getReadBounds().lastStableOffset() > 0));
            return hasEnded.get();
        });
    }

    /** Every volume must hold at most {@code requiredBytes} besides its WAL and two reserves of slack. */
    public void waitForUsage(long requiredBytes, long timeoutMs) {
        var storage = cluster.getConfig().storage();
        long maxBytes = requiredBytes
                + (long) storage.wal().maxFileCount() * storage.wal().fileBytes()
                + 2 * storage.segments().reservedDiskBytes();
        waitUntil(
                "each volume held at most maxBytes=" + maxBytes,
                timeoutMs,
                () -> listUsedBytes().stream().allMatch(usedBytes -> usedBytes <= maxBytes));
    }

    /** The leader must serve every acknowledged offset of a topic without deletions, and find their timestamps. */
    public void checkReads(SpaceHistory topic) {
        List<Acknowledgment> acknowledgments = List.copyOf(topic.getAcknowledgments());
        AtomicLong nextOffset = new AtomicLong();
        while (nextOffset.get() <= acknowledgments.getLast().offset()) {
            long offset = nextOffset.get();
            waitUntil("offset " + offset + " of " + topic.getTopicName() + " was read", MAX_WAIT_MS, () -> {
                runOnLeader(
                        topic,
                        (broker, leader) -> nextOffset.accumulateAndGet(
                                history.readAndCheck(broker, leader, nextOffset.get(), READ_BYTES), Math::max));
                return nextOffset.get() > offset;
            });
        }
        int stepCount = Math.ceilDiv(acknowledgments.size(), LOOKUP_COUNT);
        for (int index = acknowledgments.size() - 1; index >= 0; index -= stepCount) {
            checkLookup(topic, acknowledgments.get(index));
        }
    }

    private void checkLookup(SpaceHistory topic, Acknowledgment expected) {
        AtomicBoolean isFound = new AtomicBoolean();
        AtomicBoolean isRunning = new AtomicBoolean();
        waitUntil("the timestamp of " + expected + " was found", MAX_WAIT_MS, () -> {
            runOnLeader(topic, (_, leader) -> {
                if (!isRunning.getAndSet(true)) {
                    leader.findBatchByTimestamp(expected.timestampMs(), 0, result -> {
                        checkPromise(
                                result instanceof BatchLookup.Failed
                                        || (result instanceof BatchLookup.Found(byte[] batch)
                                                && RecordBatches.getMaxTimestamp(Unpooled.wrappedBuffer(batch), 0)
                                                        == expected.timestampMs()),
                                "Space: the lookup of %s returned %s",
                                expected,
                                result);
                        isFound.set(result instanceof BatchLookup.Found);
                        isRunning.set(isFound.get());
                    });
                }
            });
            return isFound.get();
        });
    }

    public PartitionId getPartitionId(SpaceHistory topic) {
        TopicInfo info = cluster.getCommittedImage().topicsByName().get(topic.getTopicName());
        return new PartitionId(Objects.requireNonNull(info).id(), 0);
    }

    public PartitionInfo getPartitionInfo(SpaceHistory topic) {
        return Objects.requireNonNull(cluster.getCommittedImage().findPartition(getPartitionId(topic)));
    }

    private void runOnLeader(SpaceHistory topic, BiConsumer<SimulatedBroker, Partition> action) {
        int leaderId = getPartitionInfo(topic).leader();
        if (leaderId != PartitionInfo.NO_BROKER) {
            SimulatedBroker broker = cluster.getBroker(leaderId);
            broker.runOnReplica(getPartitionId(topic), partition -> {
                if (partition.isEpochMarkerCommitted()) {
                    action.accept(broker, partition);
                }
            });
        }
    }

    private List<Long> listUsedBytes() {
        return cluster.getBrokers().stream()
                .flatMap(broker -> broker.getDisks().stream())
                .map(SpaceChecker::getUsedBytes)
                .toList();
    }

    private static long getUsedBytes(SimulatedDisk disk) {
        return disk.getFileSystem().getTotalBytes(disk.getPath())
                - disk.getFileSystem().getUsableBytes(disk.getPath());
    }
}
