package io.runflat.controller;

import static io.runflat.metadata.BrokerOverrides.CLUSTER_DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicSetting;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The brokers' files or the dynamic defaults change after a topic was created. */
class BrokerDefaultsTest {
    private static final Map<String, String> INITIAL_DEFAULTS = Map.of(
            "retention.ms", "5000",
            "retention.bytes", "5000",
            "delete.retention.ms", "5000",
            "min.compaction.lag.ms", "5000",
            "segment.ms", "5000");

    private final TestCluster cluster = new TestCluster(
            2, new SubstituteConfig(false, 0, 0), _ -> null, created -> created.brokerTopicDefaults = INITIAL_DEFAULTS);
    private final TopicId topicId = createTopic("topic", Map.of());

    @ParameterizedTest
    @CsvSource({
        "RETENTION_MS, -1, -1",
        "RETENTION_MS, 9000, 9000",
        "RETENTION_MS, 1000, 5000",
        "RETENTION_BYTES, -1, -1",
        "DELETE_RETENTION_MS, 9000, 9000",
        "MIN_COMPACTION_LAG_MS, 9000, 9000",
        "SEGMENT_MS, 9000, 5000"
    })
    void deletesNoEarlierThanAnyBrokersDefault(TopicSetting setting, String newDefault, String expectedValue) {
        restartBroker(1, Map.of(setting.getName(), newDefault));

        TopicConfig applied =
                cluster.getBroker(1).lifecycle.getImage().topics().get(topicId).config();
        assertThat(applied.getValue(setting)).isEqualTo(expectedValue);
        assertThat(getConfig(createTopic("later", Map.of())).getValue(setting)).isEqualTo(expectedValue);
    }

    @Test
    void keepsAnOverride() {
        TopicId overriddenId = createTopic("overridden", Map.of("retention.ms", "1000"));
        restartBroker(1, Map.of("retention.ms", "-1"));

        assertThat(getConfig(overriddenId).retentionMs()).isEqualTo(1_000);
    }

    @Test
    void followsALoweredDefaultDownToThatOfTheCreationOnceNoBrokerHasAHigherOne() {
        restartBroker(1, Map.of("retention.ms", "-1"));
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        restartBroker(2, Map.of("retention.ms", "1000"));
        assertThat(getConfig(topicId).retentionMs()).isEqualTo(-1);

        restartBroker(1, Map.of("retention.ms", "1000"));
        assertThat(getConfig(topicId).retentionMs()).isEqualTo(5_000);

        cluster.send(TopicControlTest.createAlteration(topicId, new Change("retention.ms", Operation.DELETE, null)));
        assertThat(getConfig(topicId).retentionMs()).isEqualTo(1_000);
    }

    @Test
    void ignoresDefaultsThatThisReleaseDoesNotKnow() {
        restartBroker(1, Map.of("later.setting", "1", "retention.bytes", "later-value", "retention.ms", "9000"));

        assertThat(getConfig(topicId).retentionMs()).isEqualTo(9_000);
    }

    @Test
    void lowersNothingWhileABrokersDefaultsAreUnknown() {
        restartBroker(1, Map.of("retention.ms", "-1"));
        restartBroker(1, null);
        cluster.send(TopicControlTest.createAlteration(topicId, new Change("segment.ms", Operation.SET, "9000")));

        assertThat(getConfig(topicId).retentionMs()).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({"RETENTION_MS, 1000", "RETENTION_MS, -1", "RETENTION_BYTES, 1000", "RETENTION_BYTES, 9000"})
    void dynamicDefaultAppliesToExistingAndNewTopicsWhateverTheFilesSay(TopicSetting setting, String value) {
        TopicId overriddenId = createTopic("overridden", Map.of(setting.getName(), "7000"));

        assertThat(alterDefault(CLUSTER_DEFAULT, setting.getBrokerSettingName(), value))
                .isEqualTo(ControllerError.NONE);

        for (int brokerId : List.of(1, 2)) {
            assertThat(cluster.getBroker(brokerId)
                            .lifecycle
                            .getImage()
                            .topics()
                            .get(topicId)
                            .config()
                            .getValue(setting))
                    .isEqualTo(value);
        }
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        restartBroker(1, Map.of(setting.getName(), "20000"));
        assertThat(getConfig(topicId).getValue(setting)).isEqualTo(value);
        assertThat(getConfig(createTopic("later", Map.of())).getValue(setting)).isEqualTo(value);
        assertThat(getConfig(overriddenId).getValue(setting)).isEqualTo("7000");
        cluster.send(
                TopicControlTest.createAlteration(overriddenId, new Change(setting.getName(), Operation.DELETE, null)));
        assertThat(getConfig(overriddenId).getValue(setting)).isEqualTo(value);
    }

    @ParameterizedTest
    @CsvSource({"9000, 9000", "-1, -1", "1000, 5000"})
    void removedDynamicDefaultShortensNoRetention(String value, long expectedMs) {
        alterDefault(CLUSTER_DEFAULT, "log.retention.ms", value);
        TopicId createdMeanwhileId = createTopic("meanwhile", Map.of());

        alterDefault(CLUSTER_DEFAULT, "log.retention.ms", null);
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        restartBroker(1, INITIAL_DEFAULTS);
        alterDefault(CLUSTER_DEFAULT, "log.retention.bytes", "1000");

        assertThat(getConfig(topicId).retentionMs()).isEqualTo(expectedMs);
        assertThat(getConfig(createdMeanwhileId).retentionMs()).isEqualTo(expectedMs);
        assertThat(getConfig(createTopic("later", Map.of())).retentionMs()).isEqualTo(5_000);
    }

    @Test
    void dynamicDefaultKeepsARetentionThatExceedsThePreviousDefault() {
        restartBroker(1, Map.of("retention.ms", "1000"));
        restartBroker(2, Map.of("retention.ms", "1000"));

        alterDefault(CLUSTER_DEFAULT, "log.retention.ms", "3000");
        assertThat(getConfig(topicId).retentionMs()).isEqualTo(5_000);
        alterDefault(CLUSTER_DEFAULT, "log.retention.ms", "2000");
        assertThat(getConfig(topicId).retentionMs()).isEqualTo(5_000);
        alterDefault(CLUSTER_DEFAULT, "log.retention.ms", "9000");
        assertThat(getConfig(topicId).retentionMs()).isEqualTo(9_000);
    }

    @ParameterizedTest
    @CsvSource({
        "1, log.retention.ms, 1000",
        "-1, log.retention.ms, -2",
        "-1, log.retention.hours, 1",
        "-1, max.connections, 1",
        "1, max.connections.per.ip, 0",
        "1, max.connections.per.ip.overrides, host.example:1",
        "1, max.connections.per.ip.overrides, '10.0.0.1:1,10.0.0.1:2'"
    })
    void rejectsAnInvalidDynamicSetting(int brokerId, String name, String value) {
        assertThat(alterDefault(brokerId, name, value)).isEqualTo(ControllerError.INVALID_CONFIG);
        assertThat(cluster.getImage().overrides().valuesByBroker()).isEmpty();
    }

    private ControllerError alterDefault(int brokerId, String name, String value) {
        Change change = new Change(name, value == null ? Operation.DELETE : Operation.SET, value);
        var broker = new AlterBrokerConfigsRequest.Broker(brokerId, List.of(change), false);
        return cluster.send(new AlterBrokerConfigsRequest(List.of(broker), false))
                .outcomes()
                .getFirst()
                .error();
    }

    private void restartBroker(int brokerId, Map<String, String> defaults) {
        cluster.brokerTopicDefaults = defaults;
        cluster.restartBroker(brokerId);
    }

    private TopicId createTopic(String name, Map<String, String> overrides) {
        var topic = new CreateTopicsRequest.Topic(name, 1, 2, List.of(), overrides);
        return cluster.send(new CreateTopicsRequest(List.of(topic), new TopicDefaults(1, 2, INITIAL_DEFAULTS), false))
                .results()
                .getFirst()
                .topic()
                .topicId();
    }

    private TopicConfig getConfig(TopicId id) {
        return cluster.getImage().topics().get(id).config();
    }
}
