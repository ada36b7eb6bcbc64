package io.runflat.kafka.protocol;

import io.runflat.common.Endpoint;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A broker as the clients of one listener reach it. */
public record BrokerAddress(
        int id, String host, int port, @Nullable String rack) {
    /** Returns null if the broker is unknown, is fenced or lacks the listener. */
    public static @Nullable BrokerAddress findLiveBroker(ClusterImage image, int brokerId, String listenerName) {
        BrokerInfo broker = image.brokers().get(brokerId);
        return broker == null || broker.fenced() ? null : findAddress(broker, listenerName);
    }

    public static List<BrokerAddress> listLiveBrokers(ClusterImage image, String listenerName) {
        return listAddresses(image.brokers().values().stream().filter(broker -> !broker.fenced()), listenerName);
    }

    /** Includes fenced brokers. */
    public static List<BrokerAddress> listRegisteredBrokers(ClusterImage image, String listenerName) {
        return listAddresses(image.brokers().values().stream(), listenerName);
    }

    private static List<BrokerAddress> listAddresses(Stream<BrokerInfo> brokers, String listenerName) {
        return brokers.map(broker -> findAddress(broker, listenerName))
                .filter(Objects::nonNull)
                .toList();
    }

    public static @Nullable BrokerAddress findAddress(BrokerInfo broker, String listenerName) {
        Endpoint endpoint = broker.listeners().get(listenerName);
        return endpoint == null
                ? null
                : new BrokerAddress(broker.id(), endpoint.host(), endpoint.port(), broker.rack());
    }
}
