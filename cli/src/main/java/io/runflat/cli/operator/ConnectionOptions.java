package io.runflat.cli.operator;

import io.runflat.common.Endpoint;
import io.runflat.local.Units;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.Node;
import io.runflat.server.config.AddressFormats;
import io.runflat.server.config.ConfigException;
import io.runflat.server.config.PropertiesFile;
import io.runflat.transport.tls.InternalSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Selects the cluster of a command: a remote one by its controllers, or else the local one of {@code --dir}. */
final class ConnectionOptions {
    private static final String VOTERS_KEY = "controller.quorum.voters";
    private static final String CLUSTER_ID_KEY = "cluster.id";

    @Spec(Spec.Target.MIXEE)
    CommandSpec spec;

    @Mixin
    LocalClusterCommands.DirectoryOption localDirectory;

    @Option(
            names = "--command-config",
            paramLabel = "FILE",
            description = "Properties of a remote cluster: cluster.id, controller.quorum.voters, and for TLS"
                    + " security.protocol and ssl.* as for a Kafka client.")
    Optional<Path> configFile = Optional.empty();

    @Option(names = "--voters", paramLabel = "ID@HOST:PORT,...", description = "All controllers of a remote cluster.")
    Optional<String> voters = Optional.empty();

    @Option(names = "--cluster-id", paramLabel = "ID", description = "The cluster.id of a remote cluster.")
    Optional<String> clusterId = Optional.empty();

    @Option(
            names = "--request-timeout",
            paramLabel = "TIME",
            defaultValue = "15s",
            converter = Units.DurationConverter.class,
            description = "How long to wait for an active controller (default: ${DEFAULT-VALUE}).")
    Duration requestTimeout;

    boolean isLocal() {
        return configFile.isEmpty() && voters.isEmpty() && clusterId.isEmpty();
    }

    /** Returns the options that select this cluster, as shell words that each follow a space. */
    String formatArguments() {
        if (isLocal()) {
            return formatOption("--dir", Optional.of(localDirectory.directory.toAbsolutePath()));
        }
        return formatOption("--command-config", configFile.map(Path::toAbsolutePath))
                + formatOption("--voters", voters)
                + formatOption("--cluster-id", clusterId);
    }

    private static String formatOption(String name, Optional<?> value) {
        return value.map(Object::toString)
                .map(text -> text.matches("[\\w@:,./-]+") ? text : "'" + text.replace("'", "'\\''") + "'")
                .map(word -> " " + name + " " + word)
                .orElse("");
    }

    ClusterConnection openConnection() throws IOException {
        Map<String, String> properties = configFile.map(this::readProperties).orElse(Map.of());
        InternalSecurity security = InternalSecurity.loadClientSettings(properties);
        if (isLocal()) {
            ClusterLayout layout = localDirectory.loadExistingLayout();
            SortedMap<Integer, Endpoint> controllers = new TreeMap<>();
            layout.listNodes().stream()
                    .filter(node -> !node.isBroker())
                    .forEach(node -> controllers.put(node.id(), new Endpoint(Node.HOST, node.port())));
            return new ClusterConnection(layout.clusterId(), controllers, security, requestTimeout);
        }
        String voterList = requireValue(voters, "--voters", properties, VOTERS_KEY);
        String id = requireValue(clusterId, "--cluster-id", properties, CLUSTER_ID_KEY);
        try {
            return new ClusterConnection(id, AddressFormats.parseVoters(voterList), security, requestTimeout);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(
                    spec.commandLine(),
                    "Invalid voters " + voterList + ": " + e.getMessage() + "; expected ID@HOST:PORT,...",
                    e);
        }
    }

    private String requireValue(Optional<String> value, String option, Map<String, String> properties, String key) {
        return value.or(() -> Optional.ofNullable(properties.get(key)))
                .orElseThrow(() -> new ParameterException(
                        spec.commandLine(),
                        "A remote cluster needs " + option + ", or " + key + " in --command-config"));
    }

    private Map<String, String> readProperties(Path file) {
        try {
            return PropertiesFile.readEntries(
                    file, warning -> spec.commandLine().getErr().println(file + ": " + warning));
        } catch (ConfigException e) {
            throw new ParameterException(spec.commandLine(), file + ": " + e.getMessage(), e);
        }
    }
}
