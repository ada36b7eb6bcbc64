package io.runflat.integration;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.TimeWindows;

/**
 * A Kafka Streams application that counts values per minute. Its arguments are the bootstrap list and the state
 * directory.
 */
public final class WindowedCountApplication {
    static final String APPLICATION_ID = "counter";
    static final String INPUT_TOPIC = "clicks";
    static final String OUTPUT_TOPIC = "click-counts";
    static final Duration WINDOW = Duration.ofMinutes(1);

    private WindowedCountApplication() {}

    public static void main(String[] arguments) {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(INPUT_TOPIC, Consumed.with(Serdes.String(), Serdes.String()))
                .groupBy((_, value) -> value, Grouped.with(Serdes.String(), Serdes.String()))
                .windowedBy(TimeWindows.ofSizeAndGrace(WINDOW, Duration.ofHours(1)))
                .count()
                .toStream()
                .map((key, count) ->
                        KeyValue.pair(key.key() + "@" + key.window().start(), count.toString()))
                .to(OUTPUT_TOPIC, Produced.with(Serdes.String(), Serdes.String()));
        Map<String, String> settings =
                Map.of("application.id", APPLICATION_ID, "bootstrap.servers", arguments[0], "state.dir", arguments[1]);
        new KafkaStreams(builder.build(), new StreamsConfig(settings)).start();
    }
}
