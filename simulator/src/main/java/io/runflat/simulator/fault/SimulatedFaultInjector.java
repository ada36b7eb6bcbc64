package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.ClusterImage;
import io.runflat.simulator.check.ConvergenceChecker;
import io.runflat.simulator.check.CorruptProducerPages;
import io.runflat.simulator.cluster.FaultType;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedTier;
import io.runflat.simulator.workload.AdminClient;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** Injects the run's fault types at random times. Faults overlap, and some follow each other within milliseconds. */
public final class SimulatedFaultInjector {
    private static final int MEAN_STEPS_PER_INTERRUPTION = 6;
    private static final int MAX_BURST_GAP_MS = 300;
    private static final int MAX_FOLLOW_UP_DELAY_NANOS = 50_000_000;

    private final SimulatedCluster cluster;
    private final AdminClient admin;
    private final RandomGenerator random;
    private final FaultTimer timer;
    private final ProcessFaults processFaults;
    private final NetworkFaults networkFaults;
    private final FailoverFaults failoverFaults;
    private final ControlRequestFaults requestFaults;
    private final StorageFaults storageFaults;
    private final DataLossFaults dataLossFaults;
    private final SingleFaults singleFaults;
    /** Each one interrupts a later step. */
    private int pendingInterruptionCount;

    private ClusterImage previousImage = ClusterImage.EMPTY;
    private boolean active;

    /** Must be created before the brokers start. */
    public SimulatedFaultInjector(
            SimulatedCluster cluster,
            AdminClient admin,
            ConvergenceChecker convergence,
            CorruptProducerPages corruptPages) {
        this.cluster = cluster;
        this.admin = admin;
        this.random = cluster.getScheduler().createRandom();
        this.timer = new FaultTimer(cluster.getScheduler());
        this.processFaults = new ProcessFaults(cluster, timer);
        this.networkFaults = new NetworkFaults(cluster, timer);
        this.failoverFaults = new FailoverFaults(cluster, timer, networkFaults, admin::changeMinInsyncReplicas);
        this.requestFaults = new ControlRequestFaults(cluster, timer);
        this.storageFaults = new StorageFaults(cluster, timer);
        this.dataLossFaults = new DataLossFaults(cluster, convergence, corruptPages, timer);
        this.singleFaults = new SingleFaults(cluster, admin, convergence, timer);
        cluster.getBrokers().forEach(broker -> broker.setChannelDecorator(requestFaults::decorateChannel));
    }

    public void startFaults() {
        if (cluster.getConfig().scenario().hasSingleFaults()) {
            singleFaults.startFaults();
            return;
        }
        if (cluster.getConfig().scenario() == Scenario.FORCED_ELECTIONS) {
            new ForcedElections(cluster, timer).startFaults();
        }
        SimulatedTier tier = cluster.findTier();
        if (tier != null) {
            new StoreFaults(cluster, tier, timer).scheduleNextFault();
        }
        if (cluster.getConfig().scenario() == Scenario.BALANCING) {
            new RequestedMoves(cluster, timer).scheduleRequest();
        }
        active = !cluster.getConfig().faultTypes().isEmpty();
        cluster.addImageListener(this::followMetadataChange);
        if (cluster.getConfig().scenario() == Scenario.METADATA_LOSS) {
            new MetadataLoss(cluster, processFaults).scheduleLoss(timer);
        }
        if (random.nextBoolean()) {
            storageFaults.varyDiskSpeeds();
        }
        if (cluster.getConfig().scenario().hasSlowDiskAndFaults()) {
            storageFaults.impairDiskUntilEnd();
        }
        if (cluster.getConfig().faultTypes().contains(FaultType.JOIN_INTERRUPTION)) {
            JoinStepWatcher watcher = new JoinStepWatcher(cluster, this::followJoinStep);
            watcher.pollState();
            timer.runAtEndOfFaults(watcher::stopPolling);
        }
        scheduleNextFault();
    }

    /** Lets most steps pass, so that the later ones are reached too. */
    private void followJoinStep() {
        if (!active || pendingInterruptionCount == 0 || random.nextInt(MEAN_STEPS_PER_INTERRUPTION) != 0) {
            return;
        }
        pendingInterruptionCount--;
        CodeProbes.recordHit("fault.join_step_interrupted");
        switch (random.nextInt(3)) {
            case 0 -> dataLossFaults.wipeDisks();
            case 1 -> dataLossFaults.restoreOldDisk();
            default -> {}
        }
        if (random.nextBoolean()) {
            processFaults.cutAllPower();
        } else {
            processFaults.crashBroker();
        }
    }

    /** A crash makes a replica fall behind, and gives it a substitute. */
    private void prepareJoinInterruption() {
        pendingInterruptionCount++;
        dataLossFaults.copyDisk();
        processFaults.crashBroker();
    }

    /** The window after an election or an ISR change is short, and a fault at a random time would rarely hit it. */
    private void followMetadataChange(ClusterImage image) {
        if (!image.topics().equals(previousImage.topics())
                && random.nextDouble() < cluster.getConfig().followUpProbability()) {
            cluster.getScheduler()
                    .scheduleNanos(
                            Randomness.drawLogUniform(random, 100_000, MAX_FOLLOW_UP_DELAY_NANOS),
                            this::injectRandomFault);
        }
        previousImage = image;
    }

    private void scheduleNextFault() {
        long delayMs = random.nextInt(3) == 0
                ? Randomness.drawLogUniform(random, 1, MAX_BURST_GAP_MS)
                : random.nextLong(3L * cluster.getConfig().faultIntervalMs());
        cluster.getScheduler().scheduleMs(delayMs, () -> {
            if (active) {
                injectRandomFault();
                scheduleNextFault();
            }
        });
    }

    private void injectRandomFault() {
        List<FaultType> types = cluster.getConfig().faultTypes();
        if (active) {
            if (types.contains(FaultType.DISK_ROLLBACK)) {
                dataLossFaults.copyDisk();
            }
            injectFault(Randomness.pickElement(random, types));
        }
    }

    /** Stopped nodes still restart at their scheduled times, except after a permanent loss. */
    public void endFaults() {
        active = false;
        timer.endAllFaults();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            broker.getDisks().forEach(disk -> disk.getFileSystem().getFaults().clearFaults());
        }
        if (cluster.getConfig().scenario() == Scenario.PERMANENT_LOSS) {
            if (random.nextInt(3) == 0) {
                processFaults.cutAllPower();
            }
            admin.reassignPartition();
            new PermanentLoss(cluster).injectLoss();
        }
    }

    private void injectFault(FaultType type) {
        CodeProbes.recordHit("fault." + type.name().toLowerCase(Locale.ROOT));
        switch (type) {
            case BROKER_CRASH -> processFaults.crashBroker();
            case CRASH_DURING_IO -> processFaults.crashDuringIo();
            case GRACEFUL_RESTART -> processFaults.restartBrokerGracefully();
            case PAUSE -> processFaults.pauseProcess();
            case POWER_LOSS -> processFaults.cutPower();
            case LOOP_STALL -> processFaults.stallLoop();
            case CLOCK_JUMP -> processFaults.jumpClocks();
            case CONTROLLER_CRASH -> processFaults.crashController();
            case CONTROLLER_FAILOVER -> processFaults.failOverController();
            case NETWORK_PARTITION -> networkFaults.partitionNodes();
            case CONTROLLER_ISOLATION -> timer.scheduleEnd(networkFaults.isolateBrokerFromControllers());
            case NETWORK_DELAY -> networkFaults.delayMessages();
            case BROKER_SLOWDOWN -> networkFaults.slowDownRandomBroker();
            case CONNECTION_RESET -> networkFaults.resetConnections();
            case CONTROL_REQUEST_DELAY -> requestFaults.delayRequests();
            case DISK_STALL -> storageFaults.stallDisk();
            case DISK_SLOWDOWN -> storageFaults.slowDownDisk();
            case IO_ERROR -> storageFaults.injectIoErrors();
            case SYNC_FAILURE -> storageFaults.failSyncs();
            case DISK_FULL -> storageFaults.fillDisk();
            case BIT_ROT -> dataLossFaults.corruptFile();
            case DISK_WIPE -> dataLossFaults.wipeDisks();
            case DISK_ROLLBACK -> dataLossFaults.restoreOldDisk();
            case JOIN_INTERRUPTION -> prepareJoinInterruption();
            case TOPIC_RECREATION -> {
                if (random.nextInt(4) == 0) {
                    failoverFaults.isolateQuorum();
                }
                admin.deleteTopic();
            }
            case LOG_TRIM -> admin.trimLog();
            case REASSIGNMENT -> admin.reassignPartition();
            case MIN_ISR_CHANGE -> admin.changeMinInsyncReplicas();
            case PREFERRED_ELECTION -> admin.electPreferredLeader();
            case RACK_FAILURE -> processFaults.crashRack();
            case COMMIT_RULE_CHANGE -> admin.changeCommitRule();
            case LAGGING_FAILOVER -> failoverFaults.crashLeaderOfLaggingFollower();
        }
    }
}
