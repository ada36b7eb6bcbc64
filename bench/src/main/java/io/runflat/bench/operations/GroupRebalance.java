package io.runflat.bench.operations;

import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;

/**
 * Members form a group with one partition each; then the members request rebalances in turn. Members learn of a
 * rebalance from a heartbeat, so their interval is short enough to leave the coordinator's share visible.
 */
record GroupRebalance(int memberCount, int rebalanceCount) implements Operation {
    private static final int HEARTBEAT_INTERVAL_MS = 100;

    private record Assignment(int generation, List<TopicPartition> partitions) {}

    @Override
    public void runOperation(OperationContext context) {
        int count = context.scaleCount(memberCount);
        List<TopicPartition> partitions = context.createTopic(context.getName(), count);
        Map<String, Object> settings =
                Map.of("group.id", context.getName(), "heartbeat.interval.ms", HEARTBEAT_INTERVAL_MS);
        List<Member> members =
                OperationContext.createList(count, _ -> new Member(context.createConsumer(false, settings)));
        AtomicBoolean isStopped = new AtomicBoolean();
        List<Future<?>> tasks = OperationContext.createList(
                count,
                index -> Tasks.startTask(
                        "member-" + index, () -> members.get(index).pollUntilStopped(context.getName(), isStopped)));
        try {
            context.measurePhase(count + " members join", () -> waitUntilStable(context, members, partitions, 0));
            int roundCount = context.scaleCount(rebalanceCount);
            context.measurePhase(roundCount + " rebalances", () -> {
                for (int round = 0; round < roundCount; round++) {
                    Member member = members.get(round % count);
                    int generation = member.assignment.generation();
                    member.needsRebalance.set(true);
                    waitUntilStable(context, members, partitions, generation);
                }
            });
        } finally {
            isStopped.set(true);
            tasks.forEach(context::waitForResult);
        }
    }

    private static void waitUntilStable(
            OperationContext context, List<Member> members, List<TopicPartition> partitions, int previousGeneration) {
        boolean isStable = Waits.waitUntil(OperationContext.TIMEOUT, () -> {
            List<Assignment> assignments =
                    members.stream().map(member -> member.assignment).toList();
            int generation = assignments.getFirst().generation();
            if (generation <= previousGeneration
                    || assignments.stream().anyMatch(other -> other.generation() != generation)) {
                return false;
            }
            List<TopicPartition> assigned = assignments.stream()
                    .flatMap(assignment -> assignment.partitions().stream())
                    .sorted(Comparator.comparingInt(TopicPartition::partition))
                    .toList();
            context.checkResult(
                    assigned.equals(partitions), "generation " + generation + " does not assign each partition once");
            return true;
        });
        context.checkResult(isStable, "no generation after " + previousGeneration + " has all members");
    }

    private static final class Member implements ConsumerRebalanceListener {
        final AtomicBoolean needsRebalance = new AtomicBoolean();
        volatile Assignment assignment = new Assignment(0, List.of());
        private final Consumer<byte[], byte[]> consumer;

        Member(Consumer<byte[], byte[]> consumer) {
            this.consumer = consumer;
        }

        void pollUntilStopped(String topic, AtomicBoolean isStopped) {
            consumer.subscribe(List.of(topic), this);
            while (!isStopped.get()) {
                if (needsRebalance.getAndSet(false)) {
                    consumer.enforceRebalance();
                }
                consumer.poll(Duration.ofMillis(HEARTBEAT_INTERVAL_MS));
            }
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            assignment = new Assignment(consumer.groupMetadata().generationId(), List.copyOf(consumer.assignment()));
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}
    }
}
