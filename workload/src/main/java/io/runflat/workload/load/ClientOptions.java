package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Units.DurationConverter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The user's overrides of the Java client's settings. */
public final class ClientOptions {
    private static final List<String> RESERVED_KEYS =
            List.of("enable.idempotence", "transactional.id", "group.id", "enable.auto.commit", "auto.offset.reset");

    @Option(
            names = "--client-property",
            paramLabel = "KEY=VALUE",
            description = "Setting of every client, for example for TLS.")
    Map<String, String> commonProperties = new LinkedHashMap<>();

    @Option(
            names = "--producer-property",
            paramLabel = "KEY=VALUE",
            description = "Producer setting, such as linger.ms=0.")
    Map<String, String> producerProperties = new LinkedHashMap<>();

    @Option(names = "--consumer-property", paramLabel = "KEY=VALUE", description = "Consumer setting.")
    Map<String, String> consumerProperties = new LinkedHashMap<>();

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long set-up, draining and verification may make no progress (default: 60s).")
    Duration timeout = Duration.ofSeconds(60);

    void validateOptions() {
        for (Map<String, String> properties : List.of(commonProperties, producerProperties, consumerProperties)) {
            for (String key : RESERVED_KEYS) {
                if (properties.containsKey(key)) {
                    throw new CommandException(
                            "The client setting " + key + " cannot be overridden: the checks depend on it");
                }
            }
            if (properties.getOrDefault("acks", "all").strip().equals("0")) {
                throw new CommandException("acks=0 is not supported: the checks need each record's offset");
            }
        }
    }
}
