package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.metadata.TopicDefaults;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Brokers whose heartbeats arrive, but which do not receive or apply the metadata. */
class MetadataStallTest {
    private static final int MAX_MESSAGE_BYTES = 300;

    private final TestCluster cluster = new TestCluster(4);
    private final List<PartitionId> partitionIds = IntStream.range(0, 40)
            .mapToObj(index -> cluster.createAllMembersPartition("topic-" + index, 1, 2, 3))
            .toList();

    @Test
    void brokerThatReceivesNoMetadataIsFencedUntilItHasCaughtUp() {
        blockLargeMessages(2);
        cluster.crashBroker(1);
        assertThat(getLeader()).isEqualTo(2);

        cluster.scheduler.runForMs(4_000);
        assertThat(getLeader()).isEqualTo(3);
        cluster.scheduler.runForMs(30_000);
        assertThat(cluster.isFenced(2)).isTrue();
        assertThat(cluster.getBroker(2).lifecycle.getPeerMonitor().isIsolated()).isTrue();

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> !cluster.isFenced(2), 3_000);
    }

    /** The entry has about 1.5 MB, of which the broker receives 256 KiB per round trip. */
    @Test
    void brokerThatSlowlyReceivesALargeEntryIsNotFenced() {
        cluster.network.setSlowdown(cluster.getBroker(2).endpoint, 600_000_000, 0);
        cluster.scheduler.runForMs(2_000);
        var topic =
                new CreateTopicsRequest.Topic("large", -1, -1, Collections.nCopies(20_000, List.of(1, 3, 4)), Map.of());
        var _ = cluster.sendAsync(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false));
        long startTimeMs = cluster.scheduler.getNowMs();

        cluster.waitUntil(
                () -> cluster.getBroker(2).lifecycle.getImage().topicsByName().containsKey("large"), 10_000);
        assertThat(cluster.scheduler.getNowMs() - startTimeMs).isGreaterThan(3_000);
        for (int step = 0; step < 20; step++) {
            assertThat(cluster.isFenced(2)).isFalse();
            cluster.scheduler.runForMs(100);
        }
    }

    @Test
    void brokerThatAppliesNoMetadataIsFenced() {
        cluster.getBroker(2).applyDelayMs = 60_000;
        cluster.crashBroker(1);

        cluster.scheduler.runForMs(12_000);
        assertThat(getLeader()).isEqualTo(3);
        assertThat(cluster.getBroker(2).hasLease()).isFalse();
    }

    @Test
    void busyBrokerThatIsAlwaysBehindIsNotFenced() {
        cluster.getBroker(2).applyDelayMs = 8_000;
        for (int index = 0; index < 60; index++) {
            var _ = cluster.sendAsync(TestCluster.createTopicRequest("new-" + index, 1));
            cluster.scheduler.runForMs(500);
            assertThat(cluster.isFenced(2)).isFalse();
        }
    }

    @Test
    void nobodyIsFencedIfNoBrokerReceivesTheMetadata() {
        List<Integer> brokerIds = List.of(2, 3, 4);
        brokerIds.forEach(this::blockLargeMessages);
        cluster.crashBroker(1);

        cluster.scheduler.runForMs(30_000);
        assertThat(cluster.getBroker(3).lifecycle.getImage().version())
                .isLessThan(cluster.getImage().version());
        assertThat(brokerIds).noneMatch(cluster::isFenced);
    }

    @Test
    void nobodyIsFencedIfMostBrokersReceiveNoMetadata() {
        List<Integer> brokerIds = List.of(2, 3);
        brokerIds.forEach(this::blockLargeMessages);
        cluster.crashBroker(1);

        cluster.scheduler.runForMs(30_000);
        assertThat(cluster.getBroker(3).lifecycle.getImage().version())
                .isLessThan(cluster.getBroker(4).lifecycle.getImage().version());
        assertThat(brokerIds).noneMatch(cluster::isFenced);
    }

    private void blockLargeMessages(int brokerId) {
        TestCluster.VOTERS
                .values()
                .forEach(voter -> cluster.network.blockLargeMessages(
                        voter, cluster.getBroker(brokerId).endpoint, MAX_MESSAGE_BYTES));
    }

    private int getLeader() {
        return cluster.getPartition(partitionIds.getFirst()).leader();
    }
}
