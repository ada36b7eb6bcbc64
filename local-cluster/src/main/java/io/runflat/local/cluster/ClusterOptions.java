package io.runflat.local.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.runflat.local.SystemCommands;
import io.runflat.local.Units;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Settings of a {@link LocalCluster}. Properties, JVM options and CPU lists are read at every node start. */
public final class ClusterOptions {
    private record Property(Predicate<Node> selector, String key, String value) {}

    private record JvmOption(Predicate<Node> selector, String option) {}

    private static final int DEFAULT_REPLICA_COUNT = 3;
    private static final int MAX_DEFAULT_CORE_COUNT = 4;
    private static final long MIN_NODE_MEMORY_BYTES = Units.GIB;
    private static final long MAX_DEFAULT_MEMORY_BYTES = 4 * Units.GIB;

    final Path directory;
    int brokerCount = 3;
    int controllerCount = 3;
    int basePort;
    boolean isDetached;
    Duration startTimeout = Duration.ofSeconds(90);

    private final List<Property> properties = new ArrayList<>();
    private final List<JvmOption> jvmOptions = new ArrayList<>();
    private final Map<Integer, String> cpuLists = new HashMap<>();
    private final Map<Integer, List<String>> commandPrefixes = new HashMap<>();
    private long brokerMemoryBytes;
    private int rackCount;
    private boolean hasFaultInjection = true;
    private @Nullable NodeLauncher launcher;

    /** Defaults: 3 brokers, 3 controllers, free ports, fault injection enabled. */
    public ClusterOptions(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
    }

    public ClusterOptions setBrokerCount(int brokerCount) {
        this.brokerCount = brokerCount;
        return this;
    }

    public ClusterOptions setControllerCount(int controllerCount) {
        this.controllerCount = controllerCount;
        return this;
    }

    /** Assigns the brokers in turn to {@code rack-1} and its successors; 0 assigns no rack. */
    public ClusterOptions setRackCount(int rackCount) {
        this.rackCount = rackCount;
        return this;
    }

    /** Sets the first port; 0 selects free ports. */
    public ClusterOptions setBasePort(int basePort) {
        this.basePort = basePort;
        return this;
    }

    /** Detached nodes outlive this JVM. Others are killed when it exits. */
    public ClusterOptions setDetached(boolean isDetached) {
        this.isDetached = isDetached;
        return this;
    }

    public ClusterOptions setFaultInjection(boolean isEnabled) {
        this.hasFaultInjection = isEnabled;
        return this;
    }

    public ClusterOptions setStartTimeout(Duration startTimeout) {
        this.startTimeout = startTimeout;
        return this;
    }

    public ClusterOptions setLauncher(NodeLauncher launcher) {
        this.launcher = launcher;
        return this;
    }

    /** Sets a property on every node, replacing a generated one. */
    public ClusterOptions setProperty(String key, String value) {
        return setProperty(_ -> true, key, value);
    }

    /** Sets a property on the selected nodes, for example {@code Node::isBroker}. */
    public ClusterOptions setProperty(Predicate<Node> selector, String key, String value) {
        properties.add(new Property(selector, key, value));
        return this;
    }

    /** Lets topics be tiered, with {@code objects} in the cluster's directory as the store. */
    public ClusterOptions useDirectoryStore() {
        return setProperty(Node::isBroker, "remote.storage.url", "file://" + directory.resolve("objects"));
    }

    public ClusterOptions addJvmOption(Predicate<Node> selector, String option) {
        jvmOptions.add(new JvmOption(selector, option));
        return this;
    }

    /** Pins a node with {@code taskset} to a list such as {@code 0-1}. */
    public ClusterOptions setCpuList(int nodeId, String cpuList) {
        cpuLists.put(nodeId, cpuList);
        return this;
    }

    /** Adds a command that runs before the node's own and execs it. */
    public ClusterOptions addCommandPrefix(int nodeId, List<String> prefix) {
        commandPrefixes.computeIfAbsent(nodeId, _ -> new ArrayList<>()).addAll(prefix);
        return this;
    }

    /**
     * Sets the machine size that each broker assumes. By default the brokers share half the memory, up to 4 GiB each.
     */
    public ClusterOptions setBrokerMemoryBytes(long brokerMemoryBytes) {
        this.brokerMemoryBytes = brokerMemoryBytes;
        return this;
    }

    @Nullable
    String findRack(Node node) {
        return rackCount > 0 && node.isBroker() ? "rack-" + ((node.id() - 1) % rackCount + 1) : null;
    }

    NodeLauncher getLauncher() {
        return launcher != null ? launcher : RunflatLauncher.findLauncher();
    }

    List<String> buildCommandPrefix(Node node) {
        List<String> prefix = new ArrayList<>(commandPrefixes.getOrDefault(node.id(), List.of()));
        if (isDetached && SystemCommands.isInstalled("setsid")) {
            prefix.add("setsid");
        }
        String cpuList = cpuLists.get(node.id());
        if (cpuList != null) {
            prefix.addAll(List.of("taskset", "--cpu-list", cpuList));
        }
        return prefix;
    }

    /** A node sizes itself to the machine, so each is told its share of this one. */
    List<String> buildJvmOptions(Node node) {
        List<String> options = new ArrayList<>();
        options.add("-XX:MaxRAM=" + (node.isBroker() ? computeBrokerMemoryBytes() : MIN_NODE_MEMORY_BYTES));
        if (!cpuLists.containsKey(node.id())) {
            int coreShare = node.isBroker() ? Runtime.getRuntime().availableProcessors() / brokerCount : 2;
            options.add("-XX:ActiveProcessorCount=" + Math.clamp(coreShare, 1, MAX_DEFAULT_CORE_COUNT));
        }
        jvmOptions.stream()
                .filter(option -> option.selector().test(node))
                .forEach(option -> options.add(option.option()));
        return options;
    }

    private long computeBrokerMemoryBytes() {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return brokerMemoryBytes > 0
                ? brokerMemoryBytes
                : Math.clamp(machineBytes / 2 / brokerCount, MIN_NODE_MEMORY_BYTES, MAX_DEFAULT_MEMORY_BYTES);
    }

    Map<String, String> buildProperties(ClusterLayout layout, Node node) {
        Map<String, String> values = new TreeMap<>(getLauncher().getProperties());
        values.put("process.roles", node.getRole());
        values.put("node.id", Integer.toString(node.id()));
        values.put("cluster.id", layout.clusterId());
        values.put("log.dirs", node.getDataDirectory().toString());
        values.put("controller.listener.names", "CONTROLLER");
        values.put("listener.security.protocol.map", "CLIENT:PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT");
        values.put(
                "controller.quorum.voters",
                layout.listNodes().stream()
                        .filter(peer -> !peer.isBroker())
                        .map(peer -> peer.id() + "@" + peer.getAddress())
                        .collect(Collectors.joining(",")));
        if (node.isBroker()) {
            String listeners = "CLIENT://" + node.getAddress() + ",INTERNAL://" + Node.HOST + ":" + node.internalPort();
            values.put("listeners", listeners);
            values.put("advertised.listeners", listeners);
            values.put("inter.broker.listener.name", "INTERNAL");
        } else {
            values.put("listeners", "CONTROLLER://" + node.getAddress());
        }
        if (node.isBroker() && layout.brokerCount() < DEFAULT_REPLICA_COUNT) {
            String replicaCount = Integer.toString(layout.brokerCount());
            values.put("default.replication.factor", replicaCount);
            values.put("offsets.topic.replication.factor", replicaCount);
            values.put("min.insync.replicas", replicaCount);
        }
        String rack = findRack(node);
        if (rack != null) {
            values.put("broker.rack", rack);
        }
        if (hasFaultInjection) {
            values.put(
                    "fault.injection.control.file", node.getFaultControlFile().toString());
        }
        properties.stream()
                .filter(property -> property.selector().test(node))
                .forEach(property -> values.put(property.key(), property.value()));
        return values;
    }
}
