package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.workload.report.Traffic.ClientError;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Creates the stock clients of a run and counts the errors that they raise. Thread-safe. */
final class Clients {
    private final String bootstrapServers;
    private final ClientOptions options;
    private final Map<String, ClientError> errors = new TreeMap<>();

    Clients(String bootstrapServers, ClientOptions options) {
        this.bootstrapServers = bootstrapServers;
        this.options = options;
    }

    String getBootstrapServers() {
        return bootstrapServers;
    }

    Duration getTimeout() {
        return options.timeout;
    }

    Admin createAdmin() {
        // Short attempts, so that a paused broker does not use up the whole timeout.
        return createClient(Map.of("request.timeout.ms", 5000), Map.of(), Admin::create);
    }

    Producer<byte[], byte[]> createProducer(Map<String, Object> defaults) {
        return createClient(
                defaults,
                options.producerProperties,
                config -> new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()));
    }

    /** The consumer returns views of its fetch buffers, without a copy per record. */
    Consumer<ByteBuffer, ByteBuffer> createConsumer(Map<String, Object> settings) {
        Map<String, Object> defaults = new HashMap<>(settings);
        defaults.put("enable.auto.commit", false);
        defaults.put("allow.auto.create.topics", false);
        defaults.put("auto.offset.reset", "earliest");
        // Each poll walks all assigned partitions, so the default of 500 records would limit the generator.
        defaults.put("max.poll.records", 10_000);
        return createClient(
                defaults,
                options.consumerProperties,
                config -> new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteBufferDeserializer()));
    }

    synchronized void recordError(String operation, Exception error) {
        errors.merge(
                operation + " " + error.getClass().getSimpleName(),
                new ClientError(1, String.valueOf(error.getMessage())),
                ClientError::mergeWith);
    }

    synchronized long countErrors() {
        return errors.values().stream().mapToLong(ClientError::count).sum();
    }

    synchronized Map<String, ClientError> getErrors() {
        return new TreeMap<>(errors);
    }

    private <T> T createClient(
            Map<String, Object> defaults, Map<String, String> overrides, Function<Map<String, Object>, T> constructor) {
        Map<String, Object> config = new HashMap<>(defaults);
        config.put("bootstrap.servers", bootstrapServers);
        config.putAll(options.commonProperties);
        config.putAll(overrides);
        try {
            return constructor.apply(config);
        } catch (KafkaException e) {
            throw new CommandException("Cannot create a client", e.getCause() != null ? e.getCause() : e);
        }
    }
}
