package io.runflat.integration;

import static io.runflat.integration.ExternalCommand.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.tools.AclCommand;
import org.apache.kafka.tools.ConfigCommand;
import org.apache.kafka.tools.TopicCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of docs/operations/security.md with the files of deploy, as shipped in the archive, on one
 * controller and one broker.
 */
class SecurityPageIT {
    private static final Map<String, Class<?>> KAFKA_SCRIPTS = Map.of(
            "kafka-topics.sh",
            TopicCommand.class,
            "kafka-configs.sh",
            ConfigCommand.class,
            "kafka-acls.sh",
            AclCommand.class);

    @TempDir
    Path directory;

    private final int firstPort = Ports.reservePorts(5);

    @Test
    void commandsSecureTheSampleConfigurations() throws Exception {
        InstalledClients.requireClient(ExternalClient.KCAT);
        runCommand(directory, "tar", "--strip-components=1", "-xzf", System.getProperty("runflat.archive"));
        List<String> scripts = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(directory.resolve("docs/operations/security.md")))
                .results()
                .map(block -> localizeText(block.group(1)))
                .toList();
        assertThat(scripts).hasSize(2);
        runScript(scripts.get(0));
        for (String name : List.of("broker.properties", "controller.properties", "operator.properties")) {
            Files.writeString(
                    directory.resolve(name),
                    localizeText(Files.readString(directory.resolve("deploy").resolve(name))));
        }

        Path launcher = directory.resolve("bin/runflat");
        try (var controller = new ExternalCommand(directory, launcher, "server", "controller.properties");
                var broker = new ExternalCommand(directory, launcher, "server", "broker.properties")) {
            assertThat(runScript(scripts.get(1))).endsWith("invoice\n");
            assertThat(broker.readOutput()).doesNotContain("\"denial\"");
            assertThat(broker.readErrors() + controller.readErrors()).doesNotContain("warning");

            runScript(
                    scripts.get(1).substring(scripts.get(1).indexOf("BILLING=")) + "! kcat $BILLING -C -e -t payroll");
            assertThat(broker.readOutput()).containsPattern("\"denial\".*\"User:billing\".*\"DESCRIBE\".*\"payroll\"");
        }
    }

    /** Replaces the hosts, ports and directories, and shrinks the cluster. */
    private String localizeText(String text) {
        return text.replaceAll(",10[23]@[\\w.:]+", "")
                .replaceAll("\\w+\\.example\\.com", "localhost")
                .replace("0.0.0.0", "127.0.0.1")
                .replace(":9092", ":" + firstPort)
                .replace(":9093", ":" + (firstPort + 1))
                .replace(":9094", ":" + (firstPort + 2))
                .replace(":9404", ":" + (firstPort + 3))
                .replace(":9405", ":" + (firstPort + 4))
                .replace("/etc/runflat", directory.toString())
                .replace("/var/lib/runflat", directory.toString())
                .replace("default.replication.factor=3", "default.replication.factor=1");
    }

    private String runScript(String script) throws IOException {
        StringBuilder functions = new StringBuilder("runflat() { bin/runflat \"$@\"; }\n");
        KAFKA_SCRIPTS.forEach((name, mainClass) -> functions.append("%s() { '%s/bin/java' %s -cp '%s' %s \"$@\"; }\n"
                .formatted(
                        name,
                        System.getProperty("java.home"),
                        String.join(" ", TestCluster.JVM_OPTIONS),
                        System.getProperty("java.class.path"),
                        mainClass.getName())));
        return runCommand(
                directory, "bash", "-e", Files.writeString(directory.resolve("script.sh"), functions + script));
    }
}
