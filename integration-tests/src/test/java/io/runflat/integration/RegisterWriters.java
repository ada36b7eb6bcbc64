package io.runflat.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.cluster.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.AlterConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/**
 * Stock clients that write a register: the {@code retention.ms} of a topic, or a group's offset of {@link #PARTITION}.
 * Each has connections of its own.
 */
final class RegisterWriters implements AutoCloseable {
    static final TopicPartition PARTITION = new TopicPartition("positions", 0);
    static final String SUCCESS = "NONE";

    interface Writer {
        /** Returns {@link #SUCCESS} or an error. */
        String writeValue(String registerName, long value, int timeoutMs);
    }

    private final LocalCluster cluster;
    private final Path directory;
    private final List<Runnable> closeActions = new ArrayList<>();

    RegisterWriters(LocalCluster cluster, Path directory) {
        this.cluster = cluster;
        this.directory = directory;
    }

    /** Returns a client without retries. It sends its alterations to {@code brokerId} until that connection closes. */
    Admin createAdmin(int brokerId) {
        while (true) {
            Admin admin = Admin.create(Map.of("bootstrap.servers", getAddress(brokerId), "retries", 0));
            admin.describeCluster()
                    .nodes()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            if (admin.metrics().keySet().stream()
                    .anyMatch(name -> ("node-" + brokerId).equals(name.tags().get("node-id")))) {
                closeActions.add(() -> admin.close(Duration.ZERO));
                return admin;
            }
            admin.close();
        }
    }

    Writer createJavaSettingWriter(int brokerId) {
        Admin admin = createAdmin(brokerId);
        return (topic, value, timeoutMs) -> awaitOutcome(admin.incrementalAlterConfigs(
                        Map.of(
                                new ConfigResource(ConfigResource.Type.TOPIC, topic),
                                List.of(new AlterConfigOp(
                                        new ConfigEntry("retention.ms", Long.toString(value)),
                                        AlterConfigOp.OpType.SET))),
                        new AlterConfigsOptions().timeoutMs(timeoutMs))
                .all());
    }

    Writer createJavaOffsetWriter(int brokerId) {
        Admin admin = createAdmin(brokerId);
        return (groupId, value, timeoutMs) -> awaitOutcome(admin.alterConsumerGroupOffsets(
                        groupId,
                        Map.of(PARTITION, new OffsetAndMetadata(value)),
                        new AlterConsumerGroupOffsetsOptions().timeoutMs(timeoutMs))
                .all());
    }

    /** Uses {@code commitAsync}, which does not retry. */
    Writer createJavaConsumerWriter(String groupId) {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "group.id",
                groupId,
                "enable.auto.commit",
                false,
                "key.deserializer",
                "org.apache.kafka.common.serialization.StringDeserializer",
                "value.deserializer",
                "org.apache.kafka.common.serialization.StringDeserializer"));
        closeActions.add(consumer::close);
        consumer.assign(List.of(PARTITION));
        consumer.position(PARTITION);
        consumer.pause(List.of(PARTITION));
        return (_, value, _) -> {
            var outcome = new CompletableFuture<String>();
            consumer.commitAsync(
                    Map.of(PARTITION, new OffsetAndMetadata(value)),
                    (_, error) -> outcome.complete(error == null ? SUCCESS : error.toString()));
            while (!outcome.isDone()) {
                consumer.poll(Duration.ofMillis(1));
            }
            return outcome.join();
        };
    }

    /** See {@code register_client.py} for the operations. */
    LibrdkafkaClient startLibrdkafka(int brokerId) throws IOException {
        InstalledClients.requireClient(ExternalClient.CONFLUENT_KAFKA);
        Path script = Files.createTempFile(directory, "register_client", ".py");
        try (var input = RegisterWriters.class.getResourceAsStream("/register_client.py")) {
            Files.write(script, input.readAllBytes());
        }
        Process process = new ProcessBuilder(
                        "python3",
                        script.toString(),
                        getAddress(brokerId),
                        Integer.toString(brokerId),
                        PARTITION.topic())
                .redirectError(Path.of(script + ".err").toFile())
                .start();
        closeActions.add(process::destroyForcibly);
        return new LibrdkafkaClient(
                new PrintStream(process.getOutputStream(), true, US_ASCII), process.inputReader(US_ASCII));
    }

    record LibrdkafkaClient(PrintStream input, BufferedReader output) {
        Writer getWriter(String operation) {
            return (registerName, value, timeoutMs) -> {
                input.println(operation + " " + registerName + " " + value + " " + timeoutMs);
                try {
                    return String.valueOf(output.readLine());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            };
        }
    }

    @Override
    public void close() {
        closeActions.forEach(Runnable::run);
    }

    private String getAddress(int brokerId) {
        return cluster.getNode(brokerId).getAddress();
    }

    private static String awaitOutcome(KafkaFuture<Void> result) {
        try {
            result.toCompletionStage().toCompletableFuture().join();
            return SUCCESS;
        } catch (CompletionException e) {
            return e.getCause().getClass().getSimpleName();
        }
    }
}
