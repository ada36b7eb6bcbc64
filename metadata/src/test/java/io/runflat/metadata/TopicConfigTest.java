package io.runflat.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicConfigTest {
    @Test
    void defaultsToThreeDaysAndTwoCopiesCappedAtTheReplicaCount() {
        assertThat(TopicConfig.DEFAULT.retentionMs())
                .isEqualTo(Duration.ofDays(3).toMillis());
        assertThat(TopicConfig.DEFAULT.getMinInsyncReplicas(3)).isEqualTo(2);
        assertThat(TopicConfig.DEFAULT.getMinInsyncReplicas(1)).isEqualTo(1);
    }

    @Test
    void prefersTopicValueToBrokerValueToDefault() {
        TopicConfig config =
                TopicConfig.create(Map.of("retention.ms", " 05"), Map.of("retention.ms", "6", "segment.ms", "7"));
        assertThat(config.getValue(TopicSetting.RETENTION_MS)).isEqualTo("5");
        assertThat(config.segmentMs()).isEqualTo(7);
        assertThat(config.getSource(TopicSetting.RETENTION_MS)).isEqualTo(TopicConfig.Source.TOPIC);
        assertThat(config.getSource(TopicSetting.SEGMENT_MS)).isEqualTo(TopicConfig.Source.BROKER);
        assertThat(config.getSource(TopicSetting.SEGMENT_BYTES)).isEqualTo(TopicConfig.Source.DEFAULT);
    }

    @ParameterizedTest
    @CsvSource({
        "cleanup.policy, archive, expected delete",
        "min.cleanable.dirty.ratio, NaN, expected a number from 0 to 1",
        "unclean.leader.election.enable, TRUE, unclean election is not supported",
        "compression.type, brotli, the codec is unknown",
        "remote.storage.enable, yes, the value is not a boolean",
        "no.such.setting, true, no.such.setting is not supported",
        "min.insync.replicas, 0, expected an integer from 1",
        "retention.ms, 1d, retention.ms=1d"
    })
    void rejectsUnsupportedValueWithReason(String name, String value, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TopicConfig.create(Map.of(name, value), Map.of()))
                .withMessageContaining(expectedMessage);
    }
}
