package io.runflat.controller;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.controller.log.CommittedMetadata;
import io.runflat.controller.log.MetadataLog;
import io.runflat.controller.log.MetadataLog.Position;
import io.runflat.controller.log.MetadataWriter;
import io.runflat.controller.protocol.ClientMessage;
import io.runflat.controller.protocol.ControllerError;
import io.runflat.controller.protocol.ControllerStatus;
import io.runflat.controller.protocol.Heartbeat;
import io.runflat.controller.service.HeartbeatService;
import io.runflat.controller.service.MetadataFeed;
import io.runflat.controller.service.RequestService;
import io.runflat.controller.service.Responder;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.MetadataState;
import io.runflat.transport.Transport;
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
    private final Transport transport;
    private final MetadataLog log;
    private final RandomGenerator random;
    private final Consumer<String> onFatalError;
    private final CommittedMetadata committed = new CommittedMetadata();
    private final MetadataFeed feed = new MetadataFeed(committed);
    private final HeartbeatService heartbeats;
    private final RequestService requests;

    private @Nullable ActiveController active;
    private long term;
    private long lastLedTerm = -1;
    private boolean outdated;
    private boolean closed;
    private long highestBrokerVersion;
    private volatile ControllerStatus status;

    /** {@code onFatalError} gets a message for the operator, on {@code loop}, after the controller has closed itself. */
    public Controller(
            ControllerConfig config,
            EventLoop loop,
            Transport transport,
            MetadataLog log,
            RandomGenerator random,
            Consumer<String> onFatalError) {
        this.config = config;
        this.loop = loop;
        this.transport = transport;
        this.log = log;
        this.random = random;
        this.onFatalError = onFatalError;
        this.status = new ControllerStatus(
                ControllerStatus.Role.STANDBY, 0, config.clusterId(), 0, 0, null, null, config.voters());
        this.heartbeats = new HeartbeatService(this::answerHeartbeat, this::handleHeartbeatDisconnect);
        this.requests = new RequestService(loop, feed, this::handleRequest);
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
        return committed.createImage();
    }

    private void closeNow() {
        if (!closed) {
            closed = true;
            stopActiveController();
            updateStatus();
            heartbeats.close();
            requests.close();
            log.close();
        }
    }

    private ControllerStatus answerHeartbeat(Heartbeat heartbeat) {
        return handleHeartbeat(heartbeat)
                .addClockReading(
                        new ControllerStatus.ClockReading(loop.getClock().getWallClockMs(), heartbeat.sendTimeNanos()));
    }

    private ControllerStatus handleHeartbeat(Heartbeat heartbeat) {
        long formationId = committed.getState().getFormationId();
        boolean isEmpty = formationId == MetadataState.NO_FORMATION_ID;
        Heartbeat.BrokerStatus broker = heartbeat.broker();
        if (broker != null && (isEmpty || heartbeat.formationId() == formationId)) {
            log.addBrokerPosition(broker.brokerId(), broker.position());
        }
        if (!isEmpty && heartbeat.formationId() == formationId) {
            recordBrokerVersion(heartbeat.knownVersion());
            if (active != null && broker != null) {
                active.handleHeartbeat(broker);
                return grantLease(heartbeat);
            }
        }
        return status;
    }

    /** The lease ends a third before the session, which covers clock drift and the granularity of the session timer. */
    private ControllerStatus grantLease(Heartbeat heartbeat) {
        long expiryNanos = heartbeat.sendTimeNanos() + TimeUnit.MILLISECONDS.toNanos(config.sessionTimeoutMs() * 2 / 3);
        return active == null
                ? status
                : status.addLease(new ControllerStatus.Lease(expiryNanos, active.getAppendedVersion()));
    }

    private void handleHeartbeatDisconnect(Heartbeat.BrokerStatus broker) {
        if (active != null) {
            active.handleDisconnect(broker.brokerId());
        }
    }

    private void handleRequest(ClientMessage.Request request, Responder responder) {
        if (status.role() == ControllerStatus.Role.ACTIVE
                && request.formationId() != committed.getState().getFormationId()) {
            responder.sendFailure(ControllerError.INCONSISTENT_CLUSTER_ID);
        } else if (active == null
                || status.role() != ControllerStatus.Role.ACTIVE
                || request.knownVersion() > active.getAppendedVersion()) {
            responder.sendFailure(ControllerError.NOT_CONTROLLER);
        } else {
            active.handleRequest(request.body(), request.knownVersion(), responder);
        }
    }

    /** A leader that is behind a broker must decide nothing: its versions would repeat ones with other contents. */
    private void recordBrokerVersion(long version) {
        highestBrokerVersion = Math.max(highestBrokerVersion, version);
        if (active != null && highestBrokerVersion > active.getAppendedVersion()) {
            CodeProbes.recordHit("controller.outdated_leader");
            LOG.warn(
                    "Controller {} stops deciding in term {}: a broker has metadata version {}, this controller has {}. If no other controller takes over, the quorum has lost entries; see docs/controller-quorum.md",
                    config.nodeId(),
                    term,
                    highestBrokerVersion,
                    active.getAppendedVersion());
            stopActiveController();
            outdated = true;
            updateStatus();
        }
    }

    private void startActiveController() {
        lastLedTerm = term;
        LOG.info("Controller {} leads term {} at metadata version {}", config.nodeId(), term, committed.getVersion());
        active = new ActiveController(config, loop, transport, random, new MetadataWriter(term, committed, log, loop));
        recordBrokerVersion(highestBrokerVersion);
        if (active != null) {
            active.start();
        }
    }

    private void stopActiveController() {
        if (active != null) {
            LOG.info("Controller {} is no longer active in term {}", config.nodeId(), lastLedTerm);
            active.close();
            active = null;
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
        status = new ControllerStatus(
                role, term, config.clusterId(), formationId, committed.getVersion(), null, null, config.voters());
        if (roleChanged) {
            heartbeats.broadcastStatus(status);
        }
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
        requests.scheduleFeedFlush();
        if (active != null) {
            active.handleCommit();
        }
    }

    private final class LogListener implements MetadataLog.Listener {
        @Override
        public void onCommit(Position position, byte[] entry) {
            if (position.term() != lastLedTerm) {
                stopActiveController();
            }
            if (committed.applyEntry(position, entry)) {
                feed.addEntry(entry);
            } else {
                CodeProbes.recordHit("controller.stale_entry_skipped");
            }
            if (!closed) {
                publishCommit();
            }
        }

        @Override
        public void onSnapshot(Position position, byte[] snapshot) {
            stopActiveController();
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
            stopActiveController();
            outdated = false;
            term = newTerm;
            if (isLeader) {
                startActiveController();
            }
            updateStatus();
        }
    }
}
