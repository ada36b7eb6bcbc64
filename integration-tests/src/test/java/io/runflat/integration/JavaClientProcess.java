package io.runflat.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The interface of {@code ExternalClient} on the Java client of the class path, without a codec or record count. */
public final class JavaClientProcess {
    private JavaClientProcess() {}

    /** The arguments are {@code produce} or {@code consume}, the bootstrap servers and the topic. */
    public static void main(String[] arguments) throws Exception {
        switch (arguments[0]) {
            case "produce" -> produceRecords(arguments[1], arguments[2]);
            case "consume" -> consumeRecords(arguments[1], arguments[2]);
            default -> throw new IllegalArgumentException("unknown mode " + arguments[0]);
        }
    }

    private static void produceRecords(String bootstrapServers, String topic) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", bootstrapServers);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            List<Future<?>> results = new ArrayList<>();
            new BufferedReader(new InputStreamReader(System.in, US_ASCII))
                    .lines()
                    .map(line -> line.split(" ", 2))
                    .forEach(fields -> results.add(producer.send(new ProducerRecord<>(topic, fields[0], fields[1]))));
            for (Future<?> result : results) {
                result.get();
            }
        }
    }

    private static void consumeRecords(String bootstrapServers, String topic) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "group.id",
                topic,
                "auto.offset.reset",
                "earliest",
                "auto.commit.interval.ms",
                500);
        Semaphore stopRequests = new Semaphore(0);
        Semaphore cleanCloses = new Semaphore(0);
        Thread shutdownHook = new Thread(() -> {
            stopRequests.release();
            cleanCloses.acquireUninterruptibly();
            Runtime.getRuntime().halt(0);
        });
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (!stopRequests.tryAcquire()) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                    System.out.println(
                            record.partition() + " " + record.offset() + " " + record.key() + " " + record.value());
                }
            }
        } catch (RuntimeException e) {
            // Otherwise the hook would wait forever.
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            throw e;
        }
        cleanCloses.release();
    }
}
