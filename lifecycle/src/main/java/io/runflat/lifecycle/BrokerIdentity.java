package io.runflat.lifecycle;

import io.runflat.common.Endpoint;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a broker registers with the controller.
 *
 * @param listeners advertised endpoints by listener name
 * @param internalEndpoint where peers and controllers reach the broker's transport
 * @param heapBytes the maximum heap, which limits the broker's replicas
 * @param topicDefaults the defaults of topic settings that the broker's file sets
 * @param acceptedMetadataVersion stored metadata versions up to this one are accepted if the controllers can no longer
 *     verify them
 * @param bootstrapUser {@code sasl.bootstrap.user}
 */
public record BrokerIdentity(
        int brokerId,
        String clusterId,
        @Nullable String rack,
        Map<String, Endpoint> listeners,
        Endpoint internalEndpoint,
        int shardCount,
        @Nullable Long heapBytes,
        @Nullable Map<String, String> topicDefaults,
        long acceptedMetadataVersion,
        @Nullable String bootstrapUser) {
    /** For a broker that reports no heap size, topic defaults or bootstrap user. */
    public BrokerIdentity(
            int brokerId,
            String clusterId,
            @Nullable String rack,
            Map<String, Endpoint> listeners,
            Endpoint internalEndpoint,
            int shardCount) {
        this(brokerId, clusterId, rack, listeners, internalEndpoint, shardCount, null, null, 0, null);
    }
}
