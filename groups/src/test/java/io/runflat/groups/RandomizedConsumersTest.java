package io.runflat.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerHeartbeat.Result;
import io.runflat.replication.PartitionError;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Members join, leave and miss responses, while writes fail and the coordinator moves. No timeout is reached. */
class RandomizedConsumersTest {
    private static final List<List<String>> SUBSCRIPTIONS =
            List.of(List.of("orders"), List.of("audit", "orders"), List.of("audit", "refunds"));

    private final Map<TestConsumer, CompletableFuture<Result>> requests = new HashMap<>();
    private GroupCluster cluster;
    private SplittableRandom random;

    static IntStream listSeeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void partitionsHaveOneOwnerAndAllAreAssignedInTheEnd(int seed) {
        cluster = new GroupCluster(seed);
        random = new SplittableRandom(seed);
        cluster.createTopic("refunds", false);
        List<TestConsumer> consumers = List.of(
                new TestConsumer(cluster, "first"),
                new TestConsumer(cluster, "second"),
                new TestConsumer(cluster, "third", "host"));

        for (int step = 0; step < 1_500; step++) {
            runClientStep(consumers.get(random.nextInt(consumers.size())));
            runFaultStep();
            cluster.runForMs(random.nextInt(3));
            assertThat(listOwnedPartitions(consumers)).doesNotHaveDuplicates();
        }

        cluster.log.appendError = PartitionError.NONE;
        cluster.log.resumeCommits();
        consumers.forEach(consumer -> consumer.topicNames = List.of("audit", "orders", "refunds"));
        cluster.runForMs(1_000);
        TestConsumer.convergeMembers(consumers.toArray(TestConsumer[]::new));
        assertThat(listOwnedPartitions(consumers)).doesNotHaveDuplicates();
        assertThat(consumers).allMatch(consumer -> consumer.ownedPartitions.size() == 2);
        assertThat(cluster.log.startOffset).as("start offset after snapshots").isPositive();
    }

    private void runClientStep(TestConsumer consumer) {
        CompletableFuture<Result> request = requests.get(consumer);
        if (request == null) {
            int epoch = consumer.epoch;
            if (random.nextInt(20) == 0) {
                consumer.topicNames = SUBSCRIPTIONS.get(random.nextInt(SUBSCRIPTIONS.size()));
            } else if (random.nextInt(20) == 0) {
                consumer.adoptResult(Result.createFailure(CoordinatorError.UNKNOWN_MEMBER_ID));
                epoch = random.nextBoolean() ? ConsumerHeartbeat.LEAVE_EPOCH : ConsumerHeartbeat.STATIC_LEAVE_EPOCH;
            }
            requests.put(consumer, consumer.startHeartbeat(epoch));
        } else if (request.isDone()) {
            Result result = requests.remove(consumer).join();
            if (consumer.epoch > 0) {
                assertThat(result.error())
                        .isNotIn(CoordinatorError.FENCED_MEMBER_EPOCH, CoordinatorError.UNKNOWN_MEMBER_ID);
            }
            if (result.error() == CoordinatorError.NONE && result.epoch() > 0 && random.nextInt(5) > 0) {
                assertThat(result.epoch()).isGreaterThanOrEqualTo(consumer.epoch);
                consumer.adoptResult(result);
            }
        }
    }

    private void runFaultStep() {
        switch (random.nextInt(200)) {
            case 0, 1 -> cluster.log.electLeader(random.nextInt(3), random.nextInt(3));
            case 2, 3 -> cluster.log.suspendCommits();
            case 4 -> cluster.log.completeAppends(PartitionError.REQUEST_TIMED_OUT);
            case 5 -> cluster.log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
            case 6, 7, 8, 9, 10 -> cluster.log.appendError = PartitionError.NONE;
            case 11, 12, 13, 14, 15, 16, 17 -> cluster.log.resumeCommits();
            default -> {}
        }
    }

    private static List<PartitionId> listOwnedPartitions(List<TestConsumer> consumers) {
        return consumers.stream()
                .flatMap(consumer -> consumer.ownedPartitions.stream())
                .toList();
    }
}
