package io.runflat.workload.load;

import io.runflat.workload.history.ReadChecker;
import io.runflat.workload.history.ReadProgress;
import io.runflat.workload.history.RecordFormat;
import io.runflat.workload.latency.LatencyRecorder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** One consumer of a tail group: it times each record's first delivery and commits once a second. */
final class GroupMember implements ConsumerRebalanceListener {
    private static final long COMMIT_INTERVAL_NS = Duration.ofSeconds(1).toNanos();

    final LatencyRecorder latencies;

    private final RunContext context;
    private final ReadProgress group;
    private final CheckedConsumer consumer;
    private volatile int assignedCount;
    private volatile boolean isStopRequested;
    private boolean isCommitInFlight;

    GroupMember(RunContext context, ReadProgress group) {
        this.context = context;
        this.group = group;
        this.latencies = context.createRecorder();
        this.consumer = new CheckedConsumer(
                context.clients(),
                Map.of("group.id", group.getName()),
                new ReadChecker(context.history(), group, false));
        if (context.retention() != null) {
            consumer.checker.enableExpiryCheck(context.retention(), this::fetchStartOffset);
        }
    }

    /** Runs on the member's own thread until {@link #requestStop}. */
    void consumeRecords() {
        try (consumer) {
            consumer.client.subscribe(List.of(context.history().getSettings().topic()), this);
            long nextCommitNs = 0;
            while (!isStopRequested) {
                consumer.pollRecords(this::recordDelivery);
                long nowNs = context.clock().getNowNs();
                // One commit at a time, so that the last acknowledged one is the last applied.
                if (nowNs >= nextCommitNs && !isCommitInFlight) {
                    commitPositions();
                    nextCommitNs = nowNs + COMMIT_INTERVAL_NS;
                }
            }
        }
    }

    int getAssignedCount() {
        return assignedCount;
    }

    void requestStop() {
        isStopRequested = true;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        partitions.forEach(partition -> consumer.checker.recordAssignment(partition.partition()));
        assignedCount = consumer.client.assignment().size();
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        assignedCount = 0;
    }

    private long fetchStartOffset(int index) {
        TopicPartition partition =
                new TopicPartition(context.history().getSettings().topic(), index);
        try {
            return consumer.client
                    .beginningOffsets(List.of(partition), context.clients().getTimeout())
                    .getOrDefault(partition, 0L);
        } catch (KafkaException e) {
            context.clients().recordError("list offsets", e);
            return 0;
        }
    }

    private void recordDelivery(int partition, ByteBuffer value) {
        latencies.recordLatency(
                partition, RecordFormat.getSendTimeNs(value), context.clock().getNowNs());
    }

    /** Returns -1 while the client has not fetched the committed offset. */
    private long findResumeOffset(TopicPartition partition) {
        try {
            return consumer.client.position(partition, Duration.ZERO);
        } catch (TimeoutException _) {
            return -1;
        } catch (KafkaException e) {
            context.clients().recordError("position", e);
            return -1;
        }
    }

    private void commitPositions() {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        for (TopicPartition partition : consumer.client.assignment()) {
            long position = consumer.checker.getPosition(partition.partition(), () -> findResumeOffset(partition));
            if (position > group.getCommittedOffset(partition.partition())) {
                offsets.put(partition, new OffsetAndMetadata(position));
            }
        }
        if (offsets.isEmpty()) {
            return;
        }
        isCommitInFlight = true;
        consumer.client.commitAsync(offsets, (_, error) -> {
            isCommitInFlight = false;
            if (error == null) {
                offsets.forEach(
                        (partition, committed) -> group.recordCommit(partition.partition(), committed.offset()));
            } else {
                context.clients().recordError("commit", error);
            }
        });
    }
}
