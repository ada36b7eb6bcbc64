package io.runflat.groups;

import static io.runflat.groups.GroupCluster.startCall;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CoordinatorLookup;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OffsetsTopicTest {
    private final GroupCluster cluster = new GroupCluster(1);

    @Test
    void createsTopicOnceWithUnlimitedRetention() {
        cluster.offsetsTopicExists = false;
        assertThat(cluster.fetchFromBroker(0).error()).isEqualTo(CoordinatorError.NOT_COORDINATOR);
        for (var lookup : List.of(startLookup(), startLookup())) {
            assertThat(cluster.awaitResult(lookup)).singleElement().isInstanceOf(CoordinatorLookup.Found.class);
        }
        assertThat(cluster.creationRequests).hasSize(1);
        var topic = cluster.creationRequests.getFirst().topics().getFirst();
        TopicConfig config = TopicConfig.create(topic.settings(), Map.of("retention.bytes", "1"));
        assertThat(topic.replicationFactor()).isEqualTo(3);
        assertThat(config.retentionMs()).isEqualTo(-1);
        assertThat(config.retentionBytes()).isEqualTo(-1);
    }

    @Test
    void reportsRejectedCreationAndRetriesAfterDelay() {
        cluster.offsetsTopicExists = false;
        cluster.creationOutcome = new Outcome(ControllerError.INVALID_REPLICATION_FACTOR, "only 1 broker");
        for (int count = 0; count < 3; count++) {
            assertThat(findCoordinator().toString()).contains("offsets.topic.replication.factor=3", "only 1 broker");
        }
        assertThat(cluster.creationRequests).hasSize(1);

        cluster.creationOutcome = Outcome.SUCCESS;
        cluster.runForMs(1_000);
        assertThat(findCoordinator()).isInstanceOf(CoordinatorLookup.Found.class);
    }

    @Test
    void followsPartitionLeader() {
        cluster.moveCoordinator(2);
        assertThat(((CoordinatorLookup.Found) findCoordinator()).broker().id()).isEqualTo(2);
        cluster.moveCoordinator(PartitionInfo.NO_BROKER);
        assertThat(findCoordinator()).isInstanceOf(CoordinatorLookup.Unavailable.class);
    }

    private CoordinatorLookup findCoordinator() {
        return cluster.awaitResult(startLookup()).getFirst();
    }

    private CompletableFuture<List<CoordinatorLookup>> startLookup() {
        return startCall(callback -> cluster.getBroker(1).findCoordinators(List.of("billing"), callback));
    }
}
