package io.runflat.bench.operations;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.SystemCommands;
import java.nio.file.Path;
import java.util.List;

/**
 * Kafka clients in other languages, as processes with one interface.
 *
 * <p>A producer is idempotent. It sends each line {@code INTEGER_KEY VALUE} of its standard input, and exits with code
 * 0 if all were acknowledged. A consumer joins the group that has the topic's name, starts at the earliest offset,
 * commits every 500 ms, and prints {@code PARTITION OFFSET KEY VALUE} per record until it has reached its count or gets
 * SIGTERM.
 */
public enum ExternalClient {
    KCAT("", "kcat", "-V"),
    CONFLUENT_KAFKA("confluent_kafka_client.py", "python3", "-c", "import confluent_kafka"),
    KAFKA_PYTHON(
            "kafka_python_client.py",
            "python3",
            "-c",
            "import kafka; assert 'enable_idempotence' in kafka.KafkaProducer.DEFAULT_CONFIG"),
    KAFKAJS("kafkajs-client.js", "node", "-e", "require('kafkajs')");

    private final String scriptName;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> probeCommand;

    ExternalClient(String scriptName, String... probeCommand) {
        this.scriptName = scriptName;
        this.probeCommand = List.of(probeCommand);
    }

    public boolean isInstalled() {
        try {
            SystemCommands.runCommand(probeCommand.toArray());
            return true;
        } catch (CommandException _) {
            return false;
        }
    }

    /** May write the client's script into {@code directory}. */
    public List<String> buildProducerCommand(Path directory, String bootstrapServers, String topic, String codec) {
        return this == KCAT
                ? List.of(
                        "kcat",
                        "-q",
                        "-E",
                        "-P",
                        "-b",
                        bootstrapServers,
                        "-t",
                        topic,
                        "-K",
                        " ",
                        "-Xcompression.codec=" + codec,
                        "-Xenable.idempotence=true",
                        "-Xmessage.max.bytes=1048576")
                : buildScriptCommand(directory, "produce", bootstrapServers, topic, codec);
    }

    /** May write the client's script into {@code directory}. */
    public List<String> buildConsumerCommand(Path directory, String bootstrapServers, String topic, int recordCount) {
        return this == KCAT
                ? List.of(
                        "kcat",
                        "-q",
                        "-E",
                        "-G",
                        topic,
                        "-b",
                        bootstrapServers,
                        "-c" + recordCount,
                        "-f",
                        "%p %o %k %s\\n",
                        "-Xauto.offset.reset=earliest",
                        "-Xauto.commit.interval.ms=500",
                        // With a full queue, librdkafka stops fetching for a second, which penalizes the faster broker.
                        "-Xqueued.min.messages=10000000",
                        "-Xqueued.max.messages.kbytes=1000000",
                        topic)
                : buildScriptCommand(directory, "consume", bootstrapServers, topic, Integer.toString(recordCount));
    }

    private List<String> buildScriptCommand(
            Path directory, String mode, String bootstrapServers, String topic, String argument) {
        Path script = LocalFiles.copyResource(ExternalClient.class, scriptName, directory);
        return List.of(probeCommand.getFirst(), script.toString(), mode, bootstrapServers, topic, argument);
    }
}
