package io.runflat.controller;

import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.log.VersionStamp;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.ControllerStatus.HistoryRejection;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.controller.audit.AuditedResponder;
import io.runflat.controller.broker.ClusterVersionControl;
import io.runflat.controller.service.ControllerResponder;
import io.runflat.controller.service.HeartbeatService;
import io.runflat.controller.service.MetadataFeed;
import io.runflat.controller.service.RequestService;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord.VoterSet;
import io.runflat.metadata.MetadataState;
import io.runflat.transport.Transport;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the controller quorum. It replays the metadata log and streams it to brokers; while it leads the log,
 * an {@link ActiveController} makes the decisions. All state belongs to one event loop.
 */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

    private final ControllerConfig config;
    private final EventLoop loop;
    private final Executor plannerExecutor;
    private final Transport transport;
    private final MetadataLog log;
    private final RandomGenerator random;
    private final Consumer<String> onFatalError;
    private final CommittedMetadata committed = new CommittedMetadata();
    private final MetadataFeed feed = new MetadataFeed(committed);
    private final HeartbeatService heartbeats;
    private final RequestService requests;

    private final BrokerHistories brokerHistories;
    private final WitnessTracker witnesses;

    /** The brokers whose heartbeat connection has closed, which may have failed together with the active controller. */
    private final Set<Integer> disconnectedBrokerIds = new TreeSet<>();

    private @Nullable ActiveController active;

    /** Present together with {@link #active}. */
    private @Nullable ClusterTimeControl clusterTime;

    /** Present while this controller leads the log. */
    private @Nullable MetadataWriter writer;

    private long term;
    private long lastLedTerm = -1;
    private int branchId;
    private boolean outdated;
    private boolean closed;
    private volatile ControllerStatus status;

    /**
     * {@code onFatalError} gets a message for the operator, on {@code loop}, after the controller has closed itself.
     * {@code plannerExecutor} computes the balancer's plans, one task at a time and in order.
     */
    public Controller(
            ControllerConfig config,
            EventLoop loop,
            Executor plannerExecutor,
            Transport transport,
            MetadataLog log,
            RandomGenerator random,
            Consumer<String> onFatalError) {
        this.config = config;
        this.loop = loop;
        this.plannerExecutor = plannerExecutor;
        this.transport = transport;
        this.log = log;
        this.random = random;
        this.onFatalError = onFatalError;
        this.brokerHistories = new BrokerHistories(loop.getClock());
        this.witnesses = new WitnessTracker(committed, log, loop.getClock());
        this.status = createStatus(ControllerStatus.Role.STANDBY);
        this.heartbeats = new HeartbeatService(this::respondToHeartbeat, this::handleHeartbeatDisconnect);
        this.requests = new RequestService(
                loop,
                feed,
                (request, responder) -> handleRequest(request, AuditedResponder.wrapResponder(request, responder)));
    }

    /** Registers the services and starts the log. Thread-safe. */
    public void start() {
        heartbeats.start(transport, loop);
        requests.start(transport);
        loop.execute(() -> log.start(new LogListener()));
    }

    /** Closes the connections and the log with the next task of the loop. Thread-safe. */
    public void close() {
        loop.execute(this::closeNow);
    }

    /** Thread-safe. */
    public ControllerStatus getStatus() {
        return status;
    }

    /** Returns the committed metadata. Call on the controller's loop. */
    public ClusterImage getImage() {
        return committed.getState().createTransientImage(committed.getVersion());
    }

    /** Returns the partitions that cannot commit although the metadata allows it. Call on the controller's loop. */
    public List<PartitionId> findStalledPartitions() {
        return active == null ? List.of() : active.findStalledPartitions();
    }

    /** Returns the brokers for which a log search waits, including unregistered ones. Call on the controller's loop. */
    public List<Integer> findSearchAwaitedBrokers() {
        return active == null ? List.of() : active.findSearchAwaitedBrokers();
    }

    private void closeNow() {
        if (!closed) {
            closed = true;
            endLeadership();
            updateStatus();
            heartbeats.close();
            requests.close();
            log.close();
        }
    }

    private ControllerStatus respondToHeartbeat(Heartbeat heartbeat) {
        return selectResponse(heartbeat, handleHeartbeat(heartbeat))
                .addClockReading(
                        new ControllerStatus.ClockReading(loop.getClock().getWallClockMs(), heartbeat.sendTimeNanos()));
    }

    /**
     * A broker that is ahead of this leader may have followed its successor. It gets {@code leaderStatus}, which makes
     * a starting broker exit, only once the quorum has confirmed this term after that broker's report.
     */
    private ControllerStatus selectResponse(Heartbeat heartbeat, ControllerStatus leaderStatus) {
        Heartbeat.BrokerHistory history = heartbeat.history();
        boolean isAhead = leaderStatus.historyRejection() == HistoryRejection.MISSING_ENTRIES
                || heartbeat.knownVersion() > committed.getVersion();
        boolean mayBeDeposed = isAhead
                && history != null
                && isOfThisFormation(heartbeat)
                && log.getQuorumAgeNanos(term) > brokerHistories.getAgeNanos(history);
        return mayBeDeposed ? createStatus(ControllerStatus.Role.STANDBY) : leaderStatus;
    }

    private ControllerStatus handleHeartbeat(Heartbeat heartbeat) {
        reportBrokerToLog(heartbeat);
        if (heartbeat.broker() != null) {
            disconnectedBrokerIds.remove(heartbeat.broker().brokerId());
        }
        if (!isOfThisFormation(heartbeat)) {
            return status;
        }
        brokerHistories.addHeartbeat(heartbeat);
        // An active leader has already compared the other brokers.
        if (active == null || findHistoryRejection(heartbeat) != null) {
            updateActiveController();
        }
        HistoryRejection rejection = findHistoryRejection(heartbeat);
        if (rejection == null && writer != null && heartbeat.history() != null) {
            witnesses.addBrokerHistory(heartbeat.history());
            updateWitnessedVersion();
        }
        if (rejection == null && active != null && heartbeat.broker() != null) {
            return active.handleHeartbeat(
                            heartbeat.broker(),
                            heartbeat.knownVersion(),
                            Objects.requireNonNullElse(heartbeat.fragmentBytes(), 0))
                    ? grantLease(heartbeat)
                    : status;
        }
        if (rejection != null && active != null && heartbeat.history() != null) {
            active.handleRejectedBroker(heartbeat.history().brokerId());
        }
        return status.addHistoryRejection(rejection);
    }

    private void reportBrokerToLog(Heartbeat heartbeat) {
        Heartbeat.BrokerStatus broker = heartbeat.broker();
        Heartbeat.BrokerHistory history = heartbeat.history();
        if (history != null) {
            log.addBrokerReport(new MetadataLog.BrokerReport(
                    history.brokerId(),
                    heartbeat.formationId(),
                    heartbeat.knownVersion(),
                    broker == null ? Position.NONE : broker.position(),
                    history.stamps()));
        }
    }

    private boolean isOfThisFormation(Heartbeat heartbeat) {
        return heartbeat.formationId() != MetadataState.NO_FORMATION_ID
                && heartbeat.formationId() == committed.getState().getFormationId();
    }

    private @Nullable HistoryRejection findHistoryRejection(Heartbeat heartbeat) {
        if (writer == null || !isOfThisFormation(heartbeat)) {
            return null;
        }
        long acceptedLossVersion = committed.getHistory().acceptedLossVersion();
        if (heartbeat.broker() != null && acceptedLossVersion > 0 && heartbeat.knownVersion() <= acceptedLossVersion) {
            return HistoryRejection.RESTART_REQUIRED;
        }
        if (BrokerHistories.hasMissingEntries(heartbeat, writer)) {
            return HistoryRejection.MISSING_ENTRIES;
        }
        return BrokerHistories.needsAcceptance(heartbeat, committed.getHistory())
                ? HistoryRejection.UNVERIFIABLE
                : null;
    }

    /**
     * The lease ends a third before the session, which covers clock drift and the granularity of the session timer. It
     * is backdated by the age of the quorum's last confirmation, so it starts before any decision of a successor.
     */
    private ControllerStatus grantLease(Heartbeat heartbeat) {
        long durationNanos = TimeUnit.MILLISECONDS.toNanos(config.sessionTimeoutMs() * 2 / 3);
        long quorumAgeNanos = log.getQuorumAgeNanos(term);
        if (active == null || clusterTime == null || quorumAgeNanos >= durationNanos) {
            return status;
        }
        long expiryNanos = heartbeat.sendTimeNanos() - quorumAgeNanos + durationNanos;
        ClusterTime time = clusterTime.createReading(heartbeat.sendTimeNanos());
        return status.addLease(
                new ControllerStatus.Lease(expiryNanos, active.getAppendedVersion(), durationNanos, time));
    }

    private void handleHeartbeatDisconnect(Heartbeat.BrokerStatus broker) {
        if (active != null) {
            active.handleDisconnect(broker.brokerId());
        }
        disconnectedBrokerIds.add(broker.brokerId());
    }

    private void handleRequest(ClientMessage.Request request, ControllerResponder responder) {
        if (status.role() == ControllerStatus.Role.ACTIVE
                && request.formationId() != committed.getState().getFormationId()) {
            responder.sendFailure(ControllerError.INCONSISTENT_CLUSTER_ID);
        } else if (active == null
                || status.role() != ControllerStatus.Role.ACTIVE
                || request.knownVersion() > active.getAppendedVersion()) {
            responder.sendFailure(ControllerError.NOT_CONTROLLER);
        } else {
            active.handleRequest(
                    request.body(),
                    RequestStamp.createStamp(request, loop.getClock().getMonotonicMs()),
                    responder);
        }
    }

    private void startLeadership() {
        lastLedTerm = term;
        branchId = random.nextInt(1, VersionStamp.MAX_BRANCH_ID + 1);
        LOG.info("Controller {} leads term {} at metadata version {}", config.nodeId(), term, committed.getVersion());
        writer = createWriter();
        if (!LossAcceptance.isPending(config, committed) && brokerHistories.findStopReason(writer) == null) {
            startActiveController(writer);
        } else {
            updateActiveController();
        }
    }

    private void endLeadership() {
        stopActiveController();
        witnesses.clearBrokerHistories();
        writer = null;
        outdated = false;
    }

    /**
     * Stops or resumes the decisions of a leader, as {@link BrokerHistories#findStopReason} requires. A new writer
     * starts from the committed state, so it waits until the entries of its predecessor have committed.
     */
    private void updateActiveController() {
        if (writer == null || (active == null && committed.getVersion() < writer.getAppendedVersion())) {
            return;
        }
        if (writer.isClosed()) {
            writer = createWriter();
        }
        if (LossAcceptance.isPending(config, committed)) {
            acceptLoss(writer);
            return;
        }
        String stopReason = brokerHistories.findStopReason(writer);
        if (stopReason == null && active == null) {
            LOG.info("Controller {} resumes deciding in term {}", config.nodeId(), term);
            startActiveController(writer);
        } else if (stopReason != null && !outdated) {
            CodeProbes.recordHit("controller.outdated_leader");
            LOG.warn(
                    "Controller {} stops deciding in term {}: {} with entries that this controller lacks at version {}. If no other controller takes over, the quorum has lost entries; see docs/operations/controller-quorum.md",
                    config.nodeId(),
                    term,
                    stopReason,
                    writer.getAppendedVersion());
            stopActiveController();
        }
        outdated = stopReason != null;
        updateStatus();
    }

    private void acceptLoss(MetadataWriter currentWriter) {
        String waitReason = LossAcceptance.findWaitReason(
                config, Math.max(committed.getVersion(), brokerHistories.getHighestVersion()));
        if (waitReason == null) {
            LossAcceptance.acceptLoss(config, currentWriter, random);
        } else if (!outdated) {
            LOG.warn("Controller {} does not accept the loss of metadata yet: {}", config.nodeId(), waitReason);
        }
        outdated = waitReason != null;
        updateStatus();
    }

    private MetadataWriter createWriter() {
        return new MetadataWriter(term, branchId, committed, log, loop);
    }

    private void startActiveController(MetadataWriter newWriter) {
        if (committed.getVersion() > 0 && committed.getState().getClusterVersion() < ClusterVersion.OLDEST_SUPPORTED) {
            // Controllers of the previous release support this version too. The entry's commit starts the decisions.
            ClusterVersionControl.raiseVersion(newWriter, ClusterVersion.OLDEST_SUPPORTED);
            newWriter.flushBatch();
            return;
        }
        active = new ActiveController(config, loop, plannerExecutor, transport, random, newWriter, log, witnesses);
        active.start();
        disconnectedBrokerIds.forEach(active::handleDisconnect);
        clusterTime = new ClusterTimeControl(config.witnessIntervalMs(), loop, random, committed, newWriter);
    }

    private void stopActiveController() {
        if (active != null) {
            LOG.info("Controller {} is no longer active in term {}", config.nodeId(), lastLedTerm);
            active.close();
            active = null;
        }
        if (clusterTime != null) {
            clusterTime.close();
            clusterTime = null;
        }
    }

    private void updateStatus() {
        long formationId = committed.getState().getFormationId();
        ControllerStatus.Role role = ControllerStatus.Role.STANDBY;
        if (active != null && formationId != MetadataState.NO_FORMATION_ID) {
            role = ControllerStatus.Role.ACTIVE;
        } else if (outdated) {
            role = ControllerStatus.Role.OUTDATED;
        }
        boolean roleChanged = role != status.role();
        status = createStatus(role);
        if (roleChanged) {
            heartbeats.broadcastStatus(heartbeat ->
                    selectResponse(heartbeat, status.addHistoryRejection(findHistoryRejection(heartbeat))));
        }
    }

    private ControllerStatus createStatus(ControllerStatus.Role role) {
        VoterSet voterSet = committed.getState().findVoterSet();
        return new ControllerStatus(
                role,
                term,
                config.clusterId(),
                committed.getState().getFormationId(),
                committed.getVersion(),
                /* lease= */ null,
                /* clockReading= */ null,
                voterSet == null ? config.voters() : voterSet.resolveEndpoints(config.voters()),
                config.nodeId(),
                /* historyRejection= */ null);
    }

    /** A leader has every entry of the earlier terms, even before it has written one. */
    private void publishSummary() {
        Position position = committed.getPosition();
        Position endPosition = writer == null ? position : new Position(term, position.index());
        log.publishSummary(
                committed.createSummary(endPosition, committed.getVersion(), Math.max(term, position.term())));
    }

    private void publishCommit() {
        MetadataState state = committed.getState();
        if (state.getFormationId() != MetadataState.NO_FORMATION_ID
                && !state.getClusterId().equals(config.clusterId())) {
            closeNow();
            onFatalError.accept("cluster.id=" + config.clusterId()
                    + " does not match the metadata log, which has cluster.id=" + state.getClusterId());
            return;
        }
        updateStatus();
        publishSummary();
        witnesses.addCommit();
        updateWitnessedVersion();
        requests.scheduleFeedFlush();
        if (active != null) {
            active.handleCommit();
        } else {
            updateActiveController();
        }
    }

    private void updateWitnessedVersion() {
        if (writer != null && witnesses.updateWitnessedVersion(term)) {
            requests.publishWitnessedVersion();
            if (active != null) {
                active.handleCommit();
            }
        }
    }

    private final class LogListener implements MetadataLog.Listener {
        @Override
        public void onCommit(Position position, byte[] entry) {
            if (position.term() != lastLedTerm) {
                endLeadership();
            }
            long acceptedLossVersion = committed.getHistory().acceptedLossVersion();
            if (!committed.applyEntry(position, entry)) {
                CodeProbes.recordHit("controller.stale_entry_skipped");
            } else if (committed.getHistory().acceptedLossVersion() == acceptedLossVersion) {
                feed.addEntry(entry);
            } else {
                feed.clearEntries();
            }
            if (!closed) {
                publishCommit();
            }
        }

        @Override
        public void onSnapshot(Position position, byte[] snapshot) {
            endLeadership();
            committed.loadSnapshot(position, snapshot);
            feed.clearEntries();
            if (!closed) {
                publishCommit();
            }
        }

        @Override
        public byte[] createSnapshot() {
            return committed.createSnapshot();
        }

        @Override
        public void onLeaderChange(long newTerm, int leaderNodeId) {
            boolean isLeader = leaderNodeId == config.nodeId();
            if (closed || (isLeader && newTerm == lastLedTerm)) {
                return;
            }
            endLeadership();
            term = newTerm;
            if (isLeader) {
                startLeadership();
                publishSummary();
            }
            updateStatus();
            updateWitnessedVersion();
        }

        @Override
        public void onRedundancyChange() {
            updateWitnessedVersion();
        }
    }
}
