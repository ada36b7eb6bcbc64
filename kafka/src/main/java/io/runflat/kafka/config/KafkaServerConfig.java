package io.runflat.kafka.config;

import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.TopicDefaults;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The settings of the Kafka protocol front end.
 *
 * @param autoCreateTopics {@code auto.create.topics.enable}
 * @param maxRequestBytes {@code socket.request.max.bytes}
 * @param idleTimeoutMs {@code connections.max.idle.ms}
 * @param requestMemoryBytes {@code queued.max.request.bytes}: direct memory for the requests of all connections
 * @param responseMemoryBytes direct memory for the unsent responses of all connections
 * @param brokerSettings the effective settings that DescribeConfigs reports for this broker
 */
public record KafkaServerConfig(
        int brokerId,
        String clusterId,
        boolean autoCreateTopics,
        TopicDefaults topicDefaults,
        int maxRequestBytes,
        long idleTimeoutMs,
        long requestMemoryBytes,
        long responseMemoryBytes,
        SortedMap<String, BrokerSetting> brokerSettings,
        SecurityConfig security) {

    /** The controller has its own setting of this name. */
    public boolean isTopicDeletionEnabled() {
        BrokerSetting setting = brokerSettings.get("delete.topic.enable");
        return setting == null || !"false".equalsIgnoreCase(setting.value());
    }

    /** {@code value} is null for a secret. */
    public record BrokerSetting(@Nullable String value, boolean isDefault) {}
}
