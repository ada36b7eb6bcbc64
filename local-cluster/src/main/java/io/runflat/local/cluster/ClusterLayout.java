package io.runflat.local.cluster;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.Units;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.common.Uuid;

/**
 * The part of a cluster's configuration that is fixed when its directory is first used.
 *
 * <p>Brokers have IDs from 1 and controllers from {@link #FIRST_CONTROLLER_ID}. Ports are consecutive from
 * {@code basePort}: client listeners, then inter-broker listeners, then controllers.
 */
public record ClusterLayout(Path directory, String clusterId, int brokerCount, int controllerCount, int basePort) {
    public static final int FIRST_CONTROLLER_ID = 1001;

    private static final String FILE_NAME = "cluster.properties";
    private static final int MAX_CONTROLLER_COUNT = 9;
    private static final int MAX_PORT = 65_535;

    public ClusterLayout {
        Units.checkRange("The broker count", brokerCount, 1, FIRST_CONTROLLER_ID - 1);
        Units.checkRange("The controller count", controllerCount, 1, MAX_CONTROLLER_COUNT);
        Units.checkRange("The base port", basePort, 1, MAX_PORT + 1 - getPortCount(brokerCount, controllerCount));
    }

    /** Creates a layout with a new cluster ID. A {@code basePort} of 0 selects free ports. */
    static ClusterLayout createLayout(Path directory, int brokerCount, int controllerCount, int basePort) {
        int firstPort = basePort != 0 ? basePort : Ports.reservePorts(getPortCount(brokerCount, controllerCount));
        return new ClusterLayout(directory, Uuid.randomUuid().toString(), brokerCount, controllerCount, firstPort);
    }

    public static Optional<ClusterLayout> loadLayout(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        Properties properties = LocalFiles.readProperties(file);
        try {
            return Optional.of(new ClusterLayout(
                    directory.toAbsolutePath().normalize(),
                    properties.getProperty("cluster.id", ""),
                    Integer.parseInt(properties.getProperty("brokers", "")),
                    Integer.parseInt(properties.getProperty("controllers", "")),
                    Integer.parseInt(properties.getProperty("base.port", ""))));
        } catch (NumberFormatException e) {
            throw new CommandException(file + " must hold integers for brokers, controllers and base.port", e);
        }
    }

    void saveLayout() {
        LocalFiles.writeProperties(
                LocalFiles.createDirectories(directory).resolve(FILE_NAME),
                Map.of(
                        "cluster.id", clusterId,
                        "brokers", Integer.toString(brokerCount),
                        "controllers", Integer.toString(controllerCount),
                        "base.port", Integer.toString(basePort)));
    }

    /** Returns the controllers, then the brokers. */
    public List<Node> listNodes() {
        List<Node> nodes = new ArrayList<>();
        for (int index = 0; index < controllerCount; index++) {
            int port = basePort + 2 * brokerCount + index;
            nodes.add(new Node(FIRST_CONTROLLER_ID + index, false, port, port, directory));
        }
        for (int index = 0; index < brokerCount; index++) {
            nodes.add(new Node(1 + index, true, basePort + index, basePort + brokerCount + index, directory));
        }
        return nodes;
    }

    private static int getPortCount(int brokerCount, int controllerCount) {
        return 2 * brokerCount + controllerCount;
    }
}
