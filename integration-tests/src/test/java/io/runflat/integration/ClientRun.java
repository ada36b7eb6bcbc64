package io.runflat.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** One client's producer and consumer. The topic and the group have the same name. */
final class ClientRun implements AutoCloseable {
    private static final int PARTITION_COUNT = 3;
    private static final Duration INPUT_INTERVAL = Duration.ofMillis(5);

    private final JavaClients clients;
    private final Admin admin;
    private final String topic;
    private final List<TopicPartition> partitions;
    private final ExternalCommand producer;
    private final ExternalCommand consumer;
    private final List<String> inputLines = new ArrayList<>();
    private final Future<?> inputTask;
    private volatile boolean isInputFinished;
    private String failedPhase;

    ClientRun(
            Path directory,
            JavaClients clients,
            Admin admin,
            String topic,
            List<?> producerCommand,
            List<?> consumerCommand)
            throws Exception {
        this.clients = clients;
        this.admin = admin;
        this.topic = topic;
        partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        clients.createTopic(new NewTopic(topic, PARTITION_COUNT, (short) 3));
        producer = ExternalCommand.startWithInput(directory, producerCommand);
        consumer = new ExternalCommand(directory, consumerCommand);
        inputTask = Tasks.startTask(topic + "-input", this::writeInput);
    }

    /** Records a failure unless the group commits, on every partition, a record after {@code endOffsets}. */
    void waitForProgress(Map<TopicPartition, Long> endOffsets, String phase) {
        if (failedPhase == null && !waitUntilCommitted(endOffsets, 1)) {
            failedPhase = phase;
        }
    }

    void finishInput() {
        isInputFinished = true;
    }

    void checkRecords() throws IOException {
        assertThat(failedPhase)
                .as("the phase without progress%n%s%s", producer.readErrors(), consumer.readErrors())
                .isNull();
        producer.expectExitCode(0);
        Tasks.joinTask(inputTask);
        Map<TopicPartition, Long> endOffsets = fetchEndOffsets();
        assertThat(waitUntilCommitted(endOffsets, 0))
                .as("the group has committed the end offsets")
                .isTrue();
        List<String> consumedLines =
                consumer.requestStop().expectExitCode(0).readOutput().lines().toList();

        List<ConsumerRecord<String, String>> log = clients.readTopic(topic);
        assertThat(log.stream()
                        .map(record -> record.key() + " " + record.value())
                        .sorted())
                .as("each input line is stored once")
                .containsExactlyElementsOf(inputLines.stream().sorted().toList());
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            checkPartition(partition, log, consumedLines);
        }
    }

    private static void checkPartition(
            int partition, List<ConsumerRecord<String, String>> log, List<String> consumedLines) {
        var records =
                log.stream().filter(record -> record.partition() == partition).toList();
        assertThat(records.stream().map(record -> Integer.valueOf(record.key())))
                .as("keys of partition %d", partition)
                .isSorted();
        // A consumer that rejoins its group reads again from the committed offset.
        assertThat(consumedLines.stream()
                        .filter(line -> line.startsWith(partition + " "))
                        .distinct())
                .as("first deliveries of partition %d", partition)
                .containsExactlyElementsOf(records.stream()
                        .map(record -> partition + " " + record.offset() + " " + record.key() + " " + record.value())
                        .toList());
    }

    Map<TopicPartition, Long> fetchEndOffsets() {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        waitForResult(admin.listOffsets(partitions.stream()
                                .collect(Collectors.toMap(Function.identity(), _ -> OffsetSpec.latest())))
                        .all())
                .forEach((partition, result) -> offsets.put(partition, result.offset()));
        return offsets;
    }

    private boolean waitUntilCommitted(Map<TopicPartition, Long> offsets, int furtherRecordCount) {
        return Waits.waitUntil(JavaClients.TIMEOUT, () -> {
            var committed = waitForResult(admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata());
            return partitions.stream()
                    .allMatch(partition -> committed.get(partition) != null
                            && committed.get(partition).offset() >= offsets.get(partition) + furtherRecordCount);
        });
    }

    private void writeInput() {
        try (OutputStream input = producer.getInput()) {
            while (!isInputFinished) {
                String line = inputLines.size() + " " + topic + "-value-" + inputLines.size();
                inputLines.add(line);
                input.write((line + "\n").getBytes(US_ASCII));
                input.flush();
                Waits.sleepFor(INPUT_INTERVAL);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        producer.close();
        consumer.close();
    }

    private static <T> T waitForResult(Future<T> future) {
        return Tasks.waitForResult(future, JavaClients.TIMEOUT, "An admin request");
    }
}
