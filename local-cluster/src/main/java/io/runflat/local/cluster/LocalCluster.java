package io.runflat.local.cluster;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Controllers and brokers as processes on loopback, with all their files in one directory.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.startCluster(new ClusterOptions(directory).setBrokerCount(6))) {
 *     cluster.killNode(2);
 *     cluster.startNode(2);
 * }
 * }</pre>
 *
 * <p>Different threads may operate on different nodes at the same time.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(40);

    private final ClusterOptions options;
    private final ClusterLayout layout;
    private final List<Node> nodes;
    private final Map<Integer, LocalNodeProcess> processes = new ConcurrentHashMap<>();
    private final Map<Integer, Duration> earlierCpuTimes = new ConcurrentHashMap<>();
    private boolean isClosed;

    private LocalCluster(ClusterOptions options, ClusterLayout layout) {
        this.options = options;
        this.layout = layout;
        this.nodes = layout.listNodes();
        nodes.forEach(
                node -> LocalNodeProcess.findProcess(node).ifPresent(process -> processes.put(node.id(), process)));
        if (!options.isDetached) {
            Runtime.getRuntime().addShutdownHook(new Thread(this::requestKillOfAll, "local-cluster-shutdown"));
        }
    }

    /** Starts every node and waits until all are serving. Data that is already in the directory is kept. */
    public static LocalCluster startCluster(ClusterOptions options) {
        LocalCluster cluster = openCluster(options);
        cluster.startAllNodes();
        return cluster;
    }

    /** Opens the cluster of a directory, with the nodes that are running there, or plans a new one. Starts nothing. */
    public static LocalCluster openCluster(ClusterOptions options) {
        ClusterLayout layout = ClusterLayout.loadLayout(options.directory)
                .orElseGet(() -> ClusterLayout.createLayout(
                        options.directory, options.brokerCount, options.controllerCount, options.basePort));
        if (layout.brokerCount() != options.brokerCount
                || layout.controllerCount() != options.controllerCount
                || (options.basePort != 0 && layout.basePort() != options.basePort)) {
            throw new CommandException(("%s holds a cluster of %d brokers and %d controllers with base port %d."
                            + " Use those values or another directory")
                    .formatted(layout.directory(), layout.brokerCount(), layout.controllerCount(), layout.basePort()));
        }
        return new LocalCluster(options, layout);
    }

    public Path getDirectory() {
        return layout.directory();
    }

    public List<Node> getNodes() {
        return nodes;
    }

    public List<Integer> getBrokerIds() {
        return nodes.stream().filter(Node::isBroker).map(Node::id).toList();
    }

    public List<Integer> getControllerIds() {
        return nodes.stream().filter(node -> !node.isBroker()).map(Node::id).toList();
    }

    public Node getNode(int nodeId) {
        return nodes.stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new CommandException("There is no node " + nodeId + "; the brokers are "
                        + getBrokerIds() + " and the controllers " + getControllerIds()));
    }

    public String getBootstrapServers() {
        return nodes.stream().filter(Node::isBroker).map(Node::getAddress).collect(Collectors.joining(","));
    }

    public void startAllNodes() {
        startNodes(nodes.stream().map(Node::id).toList());
    }

    public void startNode(int nodeId) {
        startNodes(List.of(nodeId));
    }

    /** Starts the nodes that are not running and waits until they serve. A failure kills the nodes it started. */
    public void startNodes(Collection<Integer> nodeIds) {
        List<Integer> stoppedIds = nodeIds.stream().filter(id -> !isRunning(id)).toList();
        stoppedIds.forEach(id -> checkPortsAreFree(getNode(id)));
        try {
            stoppedIds.forEach(this::launchNode);
            waitUntilServing(stoppedIds);
        } catch (RuntimeException e) {
            killNodes(stoppedIds);
            throw e;
        }
    }

    /** Starts a node without waiting for it. */
    public void launchNode(int nodeId) {
        Node node = getNode(nodeId);
        checkIsStopped(nodeId);
        NodeLauncher launcher = options.getLauncher();
        LocalFiles.createDirectories(node.getDiskDirectory());
        LocalFiles.writeProperties(node.getConfigFile(), options.buildProperties(layout, node));
        ProcessBuilder builder = launcher.prepareProcess(layout, node, options.buildJvmOptions(node));
        List<String> command = options.buildCommandPrefix(node);
        command.addAll(builder.command());
        synchronized (this) {
            if (isClosed) {
                throw new CommandException("Cannot start " + node.getName() + ": the cluster is closed");
            }
            layout.saveLayout();
            processes.put(nodeId, LocalNodeProcess.startProcess(node, builder.command(command)));
        }
    }

    /** Throws as soon as one of the nodes exits, or when the start timeout has passed. */
    public void waitUntilServing(Collection<Integer> nodeIds) {
        List<Integer> pendingIds = new ArrayList<>(nodeIds);
        boolean areServing = Waits.waitUntil(options.startTimeout, () -> {
            nodeIds.forEach(this::checkHasNotExited);
            pendingIds.removeIf(this::isServing);
            return pendingIds.isEmpty();
        });
        if (!areServing) {
            int nodeId = pendingIds.getFirst();
            throw new CommandException(getNode(nodeId).getName() + " is not serving after "
                    + options.startTimeout.toSeconds() + " s. "
                    + getProcess(nodeId).describeLogTail());
        }
    }

    /** Sends SIGTERM and waits for the exit. Returns false if the node needed SIGKILL. */
    public boolean stopNode(int nodeId) {
        return stopNodes(List.of(nodeId));
    }

    /** Stops the brokers, which need the controllers to shut down gracefully, and then the controllers. */
    public boolean stopAllNodes() {
        boolean haveBrokersStopped = stopNodes(getBrokerIds());
        return stopNodes(getControllerIds()) && haveBrokersStopped;
    }

    public void restartNode(int nodeId) {
        stopNode(nodeId);
        startNode(nodeId);
    }

    /** Sends SIGKILL and waits for the exit. */
    public void killNode(int nodeId) {
        killNodes(List.of(nodeId));
    }

    /** Sends SIGKILL to all the nodes before it waits for any. */
    public void killNodes(Collection<Integer> nodeIds) {
        List<LocalNodeProcess> running = prepareForExit(nodeIds);
        running.forEach(LocalNodeProcess::requestKill);
        running.forEach(LocalNodeProcess::killProcess);
    }

    public void killAllNodes() {
        killNodes(nodes.stream().map(Node::id).toList());
    }

    public void pauseNode(int nodeId) {
        getProcess(nodeId).sendSignal("STOP");
    }

    public void resumeNode(int nodeId) {
        getProcess(nodeId).sendSignal("CONT");
    }

    /** See {@link ClusterOptions#setRackCount}. */
    public @Nullable String findRack(int nodeId) {
        return options.findRack(getNode(nodeId));
    }

    /** Deletes the data directory of a stopped node. */
    public void wipeDisk(int nodeId) {
        checkIsStopped(nodeId);
        LocalFiles.deleteTree(getNode(nodeId).getDataDirectory());
    }

    /** Copies the data directory of a stopped or paused node for {@link #restoreDisk}. */
    public void saveDisk(int nodeId) {
        LocalFiles.copyTree(getNode(nodeId).getDataDirectory(), getSavedDisk(nodeId));
    }

    /** Replaces the data directory of a stopped node with the copy from {@link #saveDisk}, which is moved. */
    public void restoreDisk(int nodeId) {
        checkIsStopped(nodeId);
        if (!getSavedDisk(nodeId).toFile().isDirectory()) {
            throw new CommandException("Node " + nodeId + " has no saved disk");
        }
        LocalFiles.moveTree(getSavedDisk(nodeId), getNode(nodeId).getDataDirectory());
    }

    /** Replaces the node's fault control file, for example with {@code Map.of("disk", "stall-writes")}. */
    public void writeFaults(int nodeId, Map<String, String> faults) {
        LocalFiles.writeProperties(getNode(nodeId).getFaultControlFile(), faults);
    }

    public void clearFaults(int nodeId) {
        LocalFiles.deleteTree(getNode(nodeId).getFaultControlFile());
    }

    public boolean isRunning(int nodeId) {
        return findRunningProcess(nodeId).isPresent();
    }

    public boolean isPaused(int nodeId) {
        return findRunningProcess(nodeId).filter(LocalNodeProcess::isPaused).isPresent();
    }

    /** Returns whether the node is running and has reported since its start that it is serving. */
    public boolean isServing(int nodeId) {
        return isRunning(nodeId)
                && readLog(nodeId).contains(options.getLauncher().getReadyText(getNode(nodeId)));
    }

    public long getPid(int nodeId) {
        return getProcess(nodeId).getPid();
    }

    /** Returns the exit code of the node's last start by this object; empty while it runs. */
    public Optional<Integer> findExitCode(int nodeId) {
        return getProcess(nodeId).findExitCode();
    }

    /** Returns the output of the node's last start. */
    public String readLog(int nodeId) {
        return getProcess(nodeId).readLog();
    }

    /** Returns user plus system time, summed over the node's starts. */
    public Duration getCpuTime(int nodeId) {
        return earlierCpuTimes
                .getOrDefault(nodeId, Duration.ZERO)
                .plus(findRunningProcess(nodeId)
                        .map(LocalNodeProcess::getCpuTime)
                        .orElse(Duration.ZERO));
    }

    /** Returns the node's anonymous resident memory, or 0 if it is not running. */
    public long getMemoryBytes(int nodeId) {
        return findRunningProcess(nodeId).map(LocalNodeProcess::readMemoryBytes).orElse(0L);
    }

    /** Kills every node and keeps the files. */
    @Override
    public void close() {
        requestKillOfAll();
        killAllNodes();
    }

    private synchronized void requestKillOfAll() {
        isClosed = true;
        processes.values().forEach(LocalNodeProcess::requestKill);
    }

    private boolean stopNodes(Collection<Integer> nodeIds) {
        List<LocalNodeProcess> running = prepareForExit(nodeIds);
        running.forEach(LocalNodeProcess::requestStop);
        boolean haveExited =
                Waits.waitUntil(STOP_TIMEOUT, () -> running.stream().noneMatch(LocalNodeProcess::isRunning));
        running.forEach(LocalNodeProcess::killProcess);
        return haveExited;
    }

    private List<LocalNodeProcess> prepareForExit(Collection<Integer> nodeIds) {
        nodeIds.forEach(id -> earlierCpuTimes.put(getNode(id).id(), getCpuTime(id)));
        return nodeIds.stream().flatMap(id -> findRunningProcess(id).stream()).toList();
    }

    private Optional<LocalNodeProcess> findRunningProcess(int nodeId) {
        return Optional.ofNullable(processes.get(nodeId)).filter(LocalNodeProcess::isRunning);
    }

    private LocalNodeProcess getProcess(int nodeId) {
        LocalNodeProcess process = processes.get(nodeId);
        if (process == null) {
            throw new CommandException(getNode(nodeId).getName() + " has not been started");
        }
        return process;
    }

    private Path getSavedDisk(int nodeId) {
        return getNode(nodeId).getDirectory().resolve("saved-data");
    }

    private void checkIsStopped(int nodeId) {
        if (isRunning(nodeId)) {
            throw new CommandException(getNode(nodeId).getName() + " is running; this operation needs it stopped");
        }
    }

    private void checkHasNotExited(int nodeId) {
        LocalNodeProcess process = getProcess(nodeId);
        if (!process.isRunning()) {
            throw new CommandException(getNode(nodeId).getName() + " exited"
                    + process.findExitCode().map(code -> " with code " + code).orElse("") + " during start-up. "
                    + process.describeLogTail());
        }
    }

    private static void checkPortsAreFree(Node node) {
        for (int port : List.of(node.port(), node.internalPort())) {
            if (!Ports.isPortFree(port)) {
                throw new CommandException("Cannot bind port " + port + " for " + node.getName()
                        + ": it is in use or not permitted. Free it or choose another base port");
            }
        }
    }
}
