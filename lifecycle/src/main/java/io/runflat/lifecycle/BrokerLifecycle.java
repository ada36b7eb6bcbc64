package io.runflat.lifecycle;

import static io.runflat.control.protocol.RegisterBrokerRequest.NO_EPOCH;

import io.netty.buffer.ByteBuf;
import io.runflat.common.ClusterClock;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.ordering.ChangeHistory;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerMessage;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.storage.DataDirectory;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's membership in the cluster. The public methods are thread-safe; all state belongs to the control loop.
 *
 * <p>Start-up: verify the active controller, load its metadata, register (replacing the ID of a rolled-back directory),
 * start the directories, publish an image that contains the registration, report it applied, and get unfenced. No
 * directory is written before the registration, and no listener sees metadata before it.
 */
public final class BrokerLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerLifecycle.class);
    private static final long WAITING_LOG_INTERVAL_MS = 5_000;

    private enum Phase {
        LOADING_METADATA,
        REGISTERING,
        STARTING_DIRECTORIES,
        FOLLOWING_METADATA,
        CLOSED
    }

    private final BrokerIdentity identity;
    private final SortedMap<Integer, Endpoint> controllers;
    private final EventLoop loop;
    private final Transport transport;
    private final Consumer<String> onFatalError;
    private final CommittedMetadata metadata = new CommittedMetadata();
    private final AdminRequestFilter adminRequests;
    private final CompletableFuture<Void> serving = new CompletableFuture<>();
    private final WallClocks wallClocks;
    private final ClusterClock clusterClock;
    private final BrokerDirectories directories;
    private final ControllerVerifier verifier;
    private final ControllerClient client;
    private final BrokerRegistrar registrar;
    private final ImagePublisher publisher;
    private final GracefulShutdown shutdown;
    private final PeerMonitor peerMonitor;
    private final ControllerProber controllerProber;
    private final Map<Integer, ControllerStatus> controllerStatuses = new ConcurrentHashMap<>();
    private Phase phase = Phase.LOADING_METADATA;
    private List<DirectoryHealth> reportedHealths = List.of();
    private long startupMs;
    private long lastFencedTimeNanos;
    private volatile long brokerEpoch = NO_EPOCH;

    /**
     * @param unopenedIndexes the ascending indexes of the entries of {@code log.dirs} that {@code dataDirectories}
     *     lacks
     * @param onFatalError gets a message for the operator, on the control loop, when the broker must stop
     */
    public BrokerLifecycle(
            BrokerIdentity identity,
            SortedMap<Integer, Endpoint> controllers,
            EventLoop controlLoop,
            Transport transport,
            List<DataDirectory> dataDirectories,
            List<Integer> unopenedIndexes,
            RandomGenerator random,
            Consumer<String> onFatalError) {
        this.identity = identity;
        this.controllers = controllers;
        this.loop = controlLoop;
        this.transport = transport;
        this.onFatalError = onFatalError;
        this.wallClocks = new WallClocks(loop.getClock(), "broker-" + identity.brokerId());
        this.clusterClock = new ClusterClock(loop.getClock(), wallClocks::getHighestTimeMs);
        this.directories = new BrokerDirectories(dataDirectories, loop);
        this.verifier = new ControllerVerifier(identity, directories, metadata, loop.getClock(), this::handleRejection);
        this.client = new ControllerClient(controllers, loop, transport, new Member());
        this.registrar = new BrokerRegistrar(
                identity,
                loop,
                client,
                directories,
                unopenedIndexes,
                metadata,
                random,
                this::handleRegistration,
                this::failBroker);
        this.publisher = new ImagePublisher(
                loop, metadata, directories, clusterClock, this::handleAppliedImage, client::scheduleExtraHeartbeat);
        this.peerMonitor = new PeerMonitor(identity.brokerId(), loop, transport, wallClocks, publisher);
        this.controllerProber = new ControllerProber(client.getLocator(), loop, transport);
        this.shutdown = new GracefulShutdown(identity.brokerId(), loop);
        this.adminRequests = new AdminRequestFilter(metadata, loop.getClock());
    }

    /** Requests wait until {@link #start} has found the active controller. */
    public ControllerChannel getChannel() {
        return client;
    }

    public PeerMonitor getPeerMonitor() {
        return peerMonitor;
    }

    /** Returns null while that controller is not connected. */
    public @Nullable ControllerStatus findControllerStatus(int nodeId) {
        return controllerStatuses.get(nodeId);
    }

    public WallClocks getWallClocks() {
        return wallClocks;
    }

    /** Returns whether the active controller has recently confirmed the applied image. */
    public boolean hasLease() {
        return publisher.hasLease();
    }

    public ClusterClock getClusterClock() {
        return clusterClock;
    }

    /** The result completes once the listeners have applied an image in which this incarnation is unfenced. */
    public CompletableFuture<Void> start(List<MetadataListener> listeners) {
        loop.execute(() -> publisher.setListeners(listeners));
        transport.registerService(ControllerServices.PROBES, loop, ProbeListener::new);
        // Appends to a failed directory wait for the election, and clients then retry them one per round trip.
        directories.addFailureListener(client::scheduleExtraHeartbeat);
        peerMonitor.start();
        client.start();
        return serving;
    }

    /** The result completes, after at most {@code timeoutMs}, once the leaderships are handed over. */
    public CompletableFuture<Void> shutDown(long timeoutMs) {
        loop.execute(() -> {
            shutdown.start(timeoutMs);
            client.scheduleExtraHeartbeat();
            if (phase != Phase.FOLLOWING_METADATA) {
                closeNow();
            }
        });
        return shutdown.getCompletion();
    }

    /** Closes the connections to the controllers, which makes the active one fence this broker at once. */
    public void close() {
        loop.execute(this::closeNow);
    }

    /** Returns the last image that every listener has applied. */
    public ClusterImage getImage() {
        return publisher.getAppliedImage();
    }

    /** Returns -1 before the registration. */
    public long getBrokerEpoch() {
        return brokerEpoch;
    }

    /** Returns -1 while no controller is known to be active. */
    public int getActiveControllerId() {
        return client.getActiveControllerId();
    }

    private void handleRegistration(long epoch) {
        LOG.info("Broker {} is registered with epoch {}", identity.brokerId(), epoch);
        brokerEpoch = epoch;
        phase = Phase.STARTING_DIRECTORIES;
        directories.startAll(verifier.getFormationId(), () -> {
            if (directories.haveAllFailed()) {
                failBroker("Every directory of log.dirs has failed");
            } else if (phase == Phase.STARTING_DIRECTORIES) {
                phase = Phase.FOLLOWING_METADATA;
                publishMetadata();
            }
        });
    }

    private void publishMetadata() {
        BrokerInfo broker = metadata.getState().findBroker(identity.brokerId());
        if (phase != Phase.FOLLOWING_METADATA) {
            return;
        }
        if (broker == null) {
            if (publisher.getAppliedImage().brokers().containsKey(identity.brokerId())) {
                failBroker("Broker " + identity.brokerId() + " was unregistered while it was fenced");
            }
        } else if (broker.epoch() > brokerEpoch) {
            failBroker(
                    "Another process at " + broker.internalEndpoint() + " has registered with node.id=" + broker.id());
        } else if (broker.epoch() == brokerEpoch) {
            publisher.publishIfNewer();
        }
    }

    private void handleAppliedImage() {
        ClusterImage image = publisher.getAppliedImage();
        BrokerInfo broker = image.brokers().get(identity.brokerId());
        if (broker != null && !broker.fenced()) {
            serving.complete(null);
        }
        client.scheduleExtraHeartbeat();
        peerMonitor.updateLinks();
        shutdown.handleAppliedImage(image);
        publishMetadata();
    }

    /** A running broker keeps serving, as it does while no controller is up. */
    private void handleRejection(String message) {
        if (phase == Phase.FOLLOWING_METADATA) {
            LOG.error("{}", message);
        } else {
            failBroker(message);
        }
    }

    private void failBroker(String message) {
        if (phase != Phase.CLOSED) {
            closeNow();
            onFatalError.accept(message);
        }
    }

    private void closeNow() {
        phase = Phase.CLOSED;
        registrar.close();
        peerMonitor.close();
        controllerProber.close();
        client.close();
        shutdown.finishShutdown();
    }

    private final class Member implements ClusterMember {
        @Override
        public Heartbeat createHeartbeat() {
            Heartbeat.BrokerStatus status = brokerEpoch == NO_EPOCH
                    ? null
                    : new Heartbeat.BrokerStatus(
                            identity.brokerId(),
                            brokerEpoch,
                            metadata.getPosition(),
                            publisher.getAppliedImage().version(),
                            shutdown.isStarted(),
                            directories.getStatuses(),
                            peerMonitor.createReport(controllerProber.getReportedAgeMs()),
                            identity.bootstrapUser());
            return new Heartbeat(
                    verifier.getFormationId(),
                    getKnownVersion(),
                    status,
                    loop.getClock().getMonotonicNanos(),
                    verifier.createHistory());
        }

        @Override
        public void onControllerStatus(int nodeId, @Nullable ControllerStatus status) {
            controllerStatuses.compute(nodeId, (_, _) -> status);
            ControllerStatus.ClockReading reading = status == null ? null : status.clockReading();
            if (reading != null) {
                wallClocks.addReading("controller-" + nodeId, reading.wallClockMs(), reading.requestTimeNanos());
            }
        }

        @Override
        public boolean acceptController(int nodeId, ControllerStatus status) {
            if (status.historyRejection() == ControllerStatus.HistoryRejection.RESTART_REQUIRED) {
                failBroker("Controller " + nodeId + " has accepted the loss of metadata that this broker may have"
                        + " applied, at version " + metadata.getVersion()
                        + ". Restart the broker. No data was deleted.");
                return false;
            }
            boolean accepted = verifier.acceptController(nodeId, status);
            if (accepted && status.lease() != null) {
                publisher.offerLease(status.lease());
            }
            return accepted;
        }

        @Override
        public long getKnownVersion() {
            return verifier.getKnownVersion();
        }

        /** No update both fences and unfences a broker, because the broker must apply the former first. */
        @Override
        public boolean wasFencedSince(long timeNanos) {
            return isFenced() || lastFencedTimeNanos - timeNanos > 0;
        }

        @Override
        public ChangeHistory.Decision decideRequest(ControllerRequest<?> request, RequestOrigin origin) {
            return adminRequests.decideRequest(request, origin);
        }

        private boolean isFenced() {
            BrokerInfo broker = metadata.getState().findBroker(identity.brokerId());
            return broker == null || broker.fenced();
        }

        @Override
        public ClientMessage.Subscription createSubscription() {
            return new ClientMessage.Subscription(verifier.getFormationId(), metadata.getVersion());
        }

        @Override
        public void onMetadataUpdate(ControllerMessage.MetadataUpdate update) {
            if (isFenced()) {
                lastFencedTimeNanos = loop.getClock().getMonotonicNanos();
            }
            update.applyTo(metadata);
            if (phase == Phase.LOADING_METADATA && verifier.isClusterVersionKnown()) {
                phase = Phase.REGISTERING;
                registrar.sendRegistration();
            }
            publishMetadata();
        }

        @Override
        public void onWitnessedVersion(long version) {
            metadata.raiseWitnessedVersion(version);
            publishMetadata();
        }

        @Override
        public void onTick() {
            List<DirectoryHealth> healths = directories.getHealths();
            if (!healths.equals(reportedHealths)) {
                reportedHealths = healths;
                client.scheduleExtraHeartbeat();
            }
            if (phase == Phase.FOLLOWING_METADATA) {
                peerMonitor.handleTick();
                controllerProber.handleTick();
            }
            shutdown.handleTick(client.getActiveControllerId() != MetadataLog.NO_LEADER);
            if (!serving.isDone() && (startupMs += ControllerLink.TICK_MS) % WAITING_LOG_INTERVAL_MS == 0) {
                LOG.warn(
                        "Broker {} is still in phase {}; check that a majority of the controllers {} is running and reachable. If it is, their logs state what they wait for",
                        identity.brokerId(),
                        phase,
                        controllers);
            }
        }
    }

    private final class ProbeListener implements ConnectionListener {
        private final Connection connection;

        ProbeListener(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(ByteBuf message) {
            if (phase == Phase.CLOSED) {
                connection.close();
            } else {
                connection.send(connection.allocateMessage(Long.BYTES).writeLong(registrar.getIncarnationId()));
            }
        }

        @Override
        public void onClosed(CloseCause cause) {}
    }
}
