package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.TopicDefaults;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokerRemovalTest {
    private final TestCluster cluster = new TestCluster(4);

    @Test
    void cordonedBrokerKeepsItsReplicasAndGetsNoNewOnes() {
        cluster.createPartition("old", 4, 1, 2);
        PartitionId other = cluster.createPartition("other", 1, 2, 3);
        cluster.send(createAlteration(4, "cordoned.log.dirs", "*"));

        var topic = new CreateTopicsRequest.Topic("new", 12, 3, List.of(), Map.of());
        cluster.send(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false));
        var reassignment = new AlterReassignmentsRequest.Reassignment(other, List.of(1, 2, 4));

        assertThat(cluster.getImage().topicsByName().get("new").partitions())
                .hasSize(12)
                .noneMatch(partition -> partition.replicas().contains(4));
        assertThat(cluster.sendExpectingNoChange(new AlterReassignmentsRequest(List.of(reassignment), true))
                        .outcomes()
                        .getFirst()
                        .message())
                .contains("cordoned");
        assertThat(cluster.sendExpectingNoChange(TestCluster.createTopicRequest("explicit", 4, 1))
                        .results()
                        .getFirst()
                        .outcome()
                        .message())
                .contains("cordoned");
    }

    @ParameterizedTest
    @CsvSource({
        "1, leader.replication.throttled.rate, 0, INVALID_CONFIG",
        "1, num.shards, 2, INVALID_CONFIG",
        "1, cordoned.log.dirs, /data, INVALID_CONFIG",
        "1, offsets.skip.lost.ranges, true, INVALID_CONFIG",
        "-1, offsets.skip.lost.ranges, yes, INVALID_CONFIG",
        "-1, cordoned.log.dirs, *, INVALID_CONFIG",
        "9, leader.replication.throttled.rate, 1, BROKER_ID_NOT_REGISTERED"
    })
    void invalidSettingChangesNothing(int brokerId, String name, String value, ControllerError expectedError) {
        assertThat(cluster.sendExpectingNoChange(createAlteration(brokerId, name, value))
                        .outcomes()
                        .getFirst()
                        .error())
                .isEqualTo(expectedError);
    }

    @Test
    void onlyAStoppedBrokerWithoutReplicasInTheCurrentEpochIsUnregistered() {
        cluster.createPartition("events", 1, 2, 3);
        cluster.send(createAlteration(4, "cordoned.log.dirs", "*"));
        UnregisterBrokerRequest staleRequest = createUnregistration(4);
        assertThat(cluster.sendExpectingNoChange(staleRequest).message()).contains("is running");
        cluster.restartBroker(4);
        cluster.crashBroker(4);
        cluster.crashBroker(3);
        assertThat(cluster.sendExpectingNoChange(staleRequest).error()).isEqualTo(ControllerError.STALE_BROKER_EPOCH);
        assertThat(cluster.sendExpectingNoChange(createUnregistration(3)).message())
                .contains("has 1 replicas");

        UnregisterBrokerRequest request = createUnregistration(4);
        assertThat(cluster.send(request).isSuccess()).isTrue();
        cluster.scheduler.runForMs(5_000);

        assertThat(cluster.getImage().brokers()).containsOnlyKeys(1, 2, 3);
        assertThat(cluster.getImage().overrides()).isEqualTo(BrokerOverrides.EMPTY);
        cluster.restartBroker(4);
        assertThat(cluster.getBroker(4).getEpoch()).isGreaterThan(request.brokerEpoch());
    }

    private UnregisterBrokerRequest createUnregistration(int brokerId) {
        return new UnregisterBrokerRequest(
                brokerId, cluster.getImage().brokers().get(brokerId).epoch());
    }

    private static AlterBrokerConfigsRequest createAlteration(int brokerId, String name, String value) {
        List<Change> changes = List.of(new Change(name, Operation.SET, value));
        return new AlterBrokerConfigsRequest(
                List.of(new AlterBrokerConfigsRequest.Broker(brokerId, changes, false)), false);
    }
}
