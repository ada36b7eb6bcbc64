package io.runflat.kafka;

import io.runflat.metadata.TopicDefaults;
import java.util.SortedMap;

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
        SortedMap<String, BrokerSetting> brokerSettings) {

    /** {@code value} must not be a secret, since every client can read it. */
    public record BrokerSetting(String value, boolean isDefault) {}
}
