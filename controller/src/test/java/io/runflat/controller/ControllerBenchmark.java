package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Measures the thread time of three controllers with 200 registered brokers and 60,000 partitions. The brokers are
 * paused throughout, so that their own work is not counted. Not part of the test suite; run it with
 * {@code -Dtest=ControllerBenchmark}.
 */
class ControllerBenchmark {
    private static final int BROKER_COUNT = 200;
    private static final int PARTITION_COUNT = 60_000;

    private final TestCluster cluster = new TestCluster(BROKER_COUNT, SubstituteConfig.DEFAULT, _ -> null, _ -> {});

    @Test
    void measureLargeCluster() {
        IntStream.rangeClosed(1, BROKER_COUNT)
                .forEach(id -> cluster.getBroker(id).process.pause());
        CreateTopicsRequest.Topic topic =
                new CreateTopicsRequest.Topic("large", PARTITION_COUNT, 3, List.of(), Map.of());
        measureOperation("create 60,000 partitions", () -> {
            int entryCount = cluster.log.committed.size();
            var _ = cluster.sendAsync(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false));
            cluster.waitUntil(() -> cluster.log.committed.size() > entryCount, 1_000);
            cluster.scheduler.runForMs(5);
        });
        for (int round = 1; round <= 3; round++) {
            List<AlterPartitionsRequest> requests = createProposals();
            measureOperation(
                    "commit " + requests.size() + " requests of 10 partition changes", () -> sendAll(requests));
            int brokerId = 10 * round;
            measureOperation("fence a broker and move its leaderships", () -> {
                cluster.crashBroker(brokerId);
                cluster.scheduler.runForMs(5);
            });
            measureSnapshot();
        }
        assertThat(cluster.getImage().topicsByName().get("large").partitions()).noneMatch(PartitionInfo::recovering);
    }

    private List<AlterPartitionsRequest> createProposals() {
        ClusterImage image = cluster.getImage();
        TopicInfo topic = image.topicsByName().get("large");
        Map<Integer, List<Proposal>> byLeader = new TreeMap<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            PartitionInfo partition = topic.partitions().get(index);
            byLeader.computeIfAbsent(partition.leader(), _ -> new ArrayList<>())
                    .add(new Proposal(
                            new PartitionId(topic.id(), index),
                            partition.leaderEpoch(),
                            partition.partitionEpoch(),
                            Action.CHANGE_ISR,
                            partition.isr(),
                            List.of()));
        }
        List<AlterPartitionsRequest> requests = new ArrayList<>();
        byLeader.forEach((leader, proposals) -> proposals.stream()
                .gather(Gatherers.windowFixed(10))
                .forEach(window -> requests.add(new AlterPartitionsRequest(
                        leader, image.brokers().get(leader).epoch(), window))));
        return requests;
    }

    private void sendAll(List<AlterPartitionsRequest> requests) {
        List<CompletableFuture<AlterPartitionsRequest.Response>> responses =
                requests.stream().map(cluster::sendAsync).toList();
        responses.forEach(response -> assertThat(
                        cluster.scheduler.runUntilComplete(response).errors())
                .containsOnly(ControllerError.NONE));
    }

    private void measureSnapshot() {
        CommittedMetadata metadata = new CommittedMetadata();
        cluster.log.committed.forEach(entry -> metadata.applyEntry(new Position(entry.term(), 0), entry.bytes()));
        byte[] snapshot = metadata.createSnapshot();
        measureOperation("encode a snapshot of " + snapshot.length + " bytes", metadata::createSnapshot);
        measureOperation("load that snapshot", () -> metadata.loadSnapshot(Position.NONE, snapshot));
    }

    private static void measureOperation(String description, Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        System.out.printf("%6d ms  %s%n", (System.nanoTime() - startNanos) / 1_000_000, description);
    }
}
