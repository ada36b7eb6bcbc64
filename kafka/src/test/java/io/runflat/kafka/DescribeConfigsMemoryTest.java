package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.TopicSetting;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class DescribeConfigsMemoryTest {
    private static final int TOPIC_COUNT = 1_000;

    @Test
    void inheritedSettingsOfManyTopicsFitThePool() {
        List<DescribeConfigsResult> results = describeTopics(
                2_000 * TOPIC_COUNT, index -> index % 2 == 0 ? Map.of("segment.ms", "10" + index) : Map.of());

        assertThat(results).hasSize(TOPIC_COUNT);
        for (int index = 0; index < TOPIC_COUNT; index++) {
            assertThat(results.get(index).configs())
                    .hasSize(TopicSetting.values().length)
                    .filteredOn(entry -> entry.name().equals("segment.ms"))
                    .extracting(entry -> entry.value())
                    .containsExactly(index % 2 == 0 ? "10" + index : "604800000");
        }
    }

    @Test
    void ownSettingsAreCharged() {
        Map<String, String> settings = Map.of(
                "segment.ms", "1000",
                "retention.ms", "1000",
                "retention.bytes", "1000",
                "delete.retention.ms", "1000",
                "max.message.bytes", "1000",
                "min.compaction.lag.ms", "1000",
                "file.delete.delay.ms", "1000",
                "min.insync.replicas", "1");

        List<DescribeConfigsResult> results = describeTopics(2_000 * TOPIC_COUNT, _ -> settings);

        assertThat(results.getFirst().errorCode()).isEqualTo(Errors.NONE.code());
        assertThat(results.getLast().errorMessage()).contains("heap for requests is exhausted");
    }

    private static List<DescribeConfigsResult> describeTopics(
            long heapBytes, IntFunction<Map<String, String>> settings) {
        try (TestBroker broker = new TestBroker(SecurityConfig.DISABLED, heapBytes)) {
            var request = new DescribeConfigsRequestData()
                    .setResources(IntStream.range(0, TOPIC_COUNT)
                            .mapToObj(index -> new DescribeConfigsResource()
                                    .setResourceType(ConfigResource.Type.TOPIC.id())
                                    .setResourceName(broker.createTopic("topic-" + index, 1, settings.apply(index))
                                            .name()))
                            .toList());
            return broker.connectClient()
                    .callApi(request, 4, DescribeConfigsResponseData.class)
                    .results();
        }
    }
}
