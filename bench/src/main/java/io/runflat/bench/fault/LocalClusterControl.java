package io.runflat.bench.fault;

import io.runflat.local.CommandException;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.RunClock;
import io.runflat.workload.load.LoadOptions;
import io.runflat.workload.load.LocalClusterMonitor;
import io.runflat.workload.load.TimeWindow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Runs fault schedules on a local cluster. The constructor validates them, so it may precede the nodes' start. */
public final class LocalClusterControl extends LocalClusterMonitor {
    /** Longer than a broker's failure detection and metadata propagation, so that a stale ISR is not trusted. */
    private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

    private static final int MIN_REDUNDANT_COUNT = 3;

    private record ScriptedFault(Fault fault, List<Duration> starts) {}

    private final DiskFaults disks;
    private final LoadOptions load;
    private final List<ScriptedFault> scriptedFaults;
    private final Optional<RandomFaults> randomFaults;

    public LocalClusterControl(LocalCluster cluster, DiskFaults disks, LoadOptions load, FaultOptions options) {
        super(cluster);
        if (options.randomSeed.isPresent() ? !options.scriptedFaults.isEmpty() : !options.randomKinds.isEmpty()) {
            throw new CommandException("--random-faults excludes --fault, and --fault-kinds needs --random-faults");
        }
        this.disks = disks;
        this.load = load;
        this.scriptedFaults =
                options.scriptedFaults.stream().map(this::resolveFault).toList();
        this.randomFaults = options.randomSeed.map(seed -> createRandomFaults(seed, options.randomKinds));
    }

    @Override
    public List<Runnable> createSchedules(FaultContext context) {
        ScenarioFaultInjector injector = new ScenarioFaultInjector(
                cluster, disks, context, nodeIds -> checkNodes(nodeIds, context.violations()));
        List<Runnable> schedules = new ArrayList<>();
        scriptedFaults.forEach(scripted -> schedules.add(() -> runScript(scripted, injector, context.clock())));
        randomFaults.ifPresent(faults -> schedules.add(() -> runRandomFaults(faults, injector, context)));
        return schedules;
    }

    private static void runScript(ScriptedFault scripted, ScenarioFaultInjector injector, RunClock clock) {
        for (Duration start : scripted.starts()) {
            clock.sleepUntil(clock.getMeasurementStartNs() + start.toNanos());
            if (clock.getNowNs() < clock.getMeasurementEndNs()) {
                injector.applyFault(scripted.fault());
            }
        }
    }

    /** The next fault begins only when every partition has all its copies again. */
    private static void runRandomFaults(RandomFaults faults, ScenarioFaultInjector injector, FaultContext context) {
        RunClock clock = context.clock();
        clock.sleepUntil(clock.getMeasurementStartNs());
        while (true) {
            Waits.sleepFor(SETTLE_TIME);
            if (!Waits.waitUntil(context.timeout(), context.areAllReplicasInSync())) {
                String description =
                        "replicas are out of sync " + context.timeout().toSeconds() + " s after a fault ended";
                context.violations().addViolation(ViolationKind.UNAVAILABLE, description);
                return;
            }
            if (clock.getNowNs() >= clock.getMeasurementEndNs()) {
                return;
            }
            injector.applyFault(faults.drawFault());
        }
    }

    private ScriptedFault resolveFault(TimeWindow window) {
        FaultKind kind = resolveKind(window.name());
        load.checkStart("--fault " + window.name(), window.start());
        if (window.nodes().isEmpty()) {
            throw new CommandException("--fault " + window.name() + " needs node=");
        }
        List<Integer> nodeIds =
                window.nodes().stream().flatMap(this::resolveNodes).distinct().toList();
        long bytesPerSecond =
                window.bytesPerSecond() > 0 ? window.bytesPerSecond() : computeThrottle(window.ratePercent());
        return new ScriptedFault(
                new Fault(window.getLabel(), kind, nodeIds, window.length(), bytesPerSecond),
                window.listStarts(load.getDuration()));
    }

    private RandomFaults createRandomFaults(long seed, List<String> kindNames) {
        int replicaCount = load.getReplicationFactor(cluster.getBrokerIds().size());
        if (Math.min(replicaCount, cluster.getControllerIds().size()) < MIN_REDUNDANT_COUNT) {
            throw new CommandException("--random-faults needs at least 3 replicas and 3 controllers, but there are "
                    + replicaCount + " and " + cluster.getControllerIds().size());
        }
        List<FaultKind> kinds = kindNames.isEmpty()
                ? Arrays.stream(FaultKind.values())
                        .filter(kind -> kind.isAvailable(disks) && kind.isDrawnByDefault())
                        .toList()
                : kindNames.stream().map(this::resolveKind).toList();
        return new RandomFaults(
                seed,
                kinds,
                cluster.getBrokerIds(),
                cluster.getControllerIds(),
                computeThrottle(TimeWindow.DEFAULT_RATE_PERCENT));
    }

    private FaultKind resolveKind(String name) {
        FaultKind kind = FaultKind.parseKind(name);
        if (!kind.isAvailable(disks)) {
            throw new CommandException(
                    "The fault " + name + " is not available on these disks. power-loss and cold-cache need"
                            + " --loop-disks, and throttle and stall-all on loop disks need the cgroup v1 blkio controller");
        }
        return kind;
    }

    private Stream<Integer> resolveNodes(String name) {
        return switch (name) {
            case "active-controller" -> Stream.of(Fault.ACTIVE_CONTROLLER);
            case "all" -> listNodeIds().stream();
            case "brokers" -> cluster.getBrokerIds().stream();
            case "controllers" -> cluster.getControllerIds().stream();
            default -> {
                List<Integer> rackBrokerIds = cluster.getBrokerIds().stream()
                        .filter(brokerId -> name.equals(cluster.findRack(brokerId)))
                        .toList();
                if (!rackBrokerIds.isEmpty()) {
                    yield rackBrokerIds.stream();
                }
                if (!name.matches("\\d{1,9}")) {
                    throw new CommandException(
                            "node= must be IDs, a rack of --racks, brokers, controllers, active-controller or all, but is '"
                                    + name + "'");
                }
                yield Stream.of(cluster.getNode(Integer.parseInt(name)).id());
            }
        };
    }

    /** A percentage of the rate at which one broker stores data. */
    private long computeThrottle(int percent) {
        int brokerCount = cluster.getBrokerIds().size();
        return Math.max(
                1, load.getBytesPerSecond() * load.getReplicationFactor(brokerCount) / brokerCount * percent / 100);
    }
}
