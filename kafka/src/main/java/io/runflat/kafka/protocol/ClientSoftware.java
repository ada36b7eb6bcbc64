package io.runflat.kafka.protocol;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Set;

/** Classifies a connection by the software name in its ApiVersions request. */
public final class ClientSoftware {
    /** These put each refused batch, unchanged, at the front of their queue. */
    private static final Set<String> REVERSING_NAMES = Set.of("apache-kafka-java", "kafka-python");

    private static final AttributeKey<Boolean> REVERSES_RETRIES =
            AttributeKey.valueOf(ClientSoftware.class, "reversesRetries");

    private ClientSoftware() {}

    public static void recordName(Channel channel, String softwareName) {
        if (REVERSING_NAMES.contains(softwareName)) {
            channel.attr(REVERSES_RETRIES).set(true);
        }
    }

    /** See {@link io.runflat.replication.AppendOrigin#reversesRetries}. */
    public static boolean reversesRetries(Channel channel) {
        return channel.hasAttr(REVERSES_RETRIES);
    }
}
