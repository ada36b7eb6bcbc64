package io.runflat.local.cluster;

import java.nio.file.Path;

/**
 * One node's identity and files.
 *
 * @param port the client listener of a broker, or the only listener of a controller
 * @param internalPort the inter-broker listener; equal to {@code port} for a controller
 */
public record Node(int id, boolean isBroker, int port, int internalPort, Path clusterDirectory) {
    public static final String HOST = "127.0.0.1";

    public String getRole() {
        return isBroker ? "broker" : "controller";
    }

    public String getName() {
        return getRole() + "-" + id;
    }

    public String getAddress() {
        return HOST + ":" + port;
    }

    public Path getDirectory() {
        return clusterDirectory.resolve(getName());
    }

    public Path getConfigFile() {
        return getDirectory().resolve("server.properties");
    }

    /** Standard output and standard error of every start, appended. */
    public Path getLogFile() {
        return getDirectory().resolve("server.log");
    }

    public Path getFaultControlFile() {
        return getDirectory().resolve("faults.properties");
    }

    /** The parent of the data directory, where a benchmark may mount a file system. */
    public Path getDiskDirectory() {
        return getDirectory().resolve("disk");
    }

    /** The value of {@code log.dirs}. */
    public Path getDataDirectory() {
        return getDiskDirectory().resolve("data");
    }
}
