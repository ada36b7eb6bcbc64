package io.runflat.lifecycle;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.PeerProbe;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.NetworkMinority;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's view of its peers and of its own load. It supplies the {@link HealthReport} and the peers' clock readings,
 * and finds out whether the broker is isolated. The public methods are thread-safe; the rest belongs to the control
 * loop.
 */
public final class PeerMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);
    private static final long PEER_UPDATE_INTERVAL_MS = 500;

    /** A broker that resumes after a pause gets this long to renew its lease. */
    private static final long ISOLATION_DELAY_MS = 600;

    /** The clients of a broker that is only paused for a moment keep their connections. */
    private static final long UNRESPONSIVE_PEER_DELAY_MS = 1_500;

    private final int brokerId;
    private final EventLoop loop;
    private final Transport transport;
    private final WallClocks wallClocks;
    private final ImagePublisher publisher;
    private final Map<Integer, PeerLink> links = new ConcurrentSkipListMap<>();
    private final Queue<PeerLink> probeOrder = new ArrayDeque<>();

    /**
     * The brokers that this one has connected to without sharing a partition, as a transaction's coordinator and
     * participants do. They stay, since a demotion ends the requests, and only probes can show that the link works
     * again.
     */
    private final Set<Integer> contactedIds = new HashSet<>();

    private final ProbeRate rate;
    private final LoadMeter load;
    private final PeerCounts peerCounts;
    private volatile Consumer<Boolean> isolationListener = _ -> {};
    private volatile Consumer<@Nullable NetworkMinority> minorityListener = _ -> {};
    private volatile Runnable unresponsivePeerListener = () -> {};
    private volatile Supplier<List<PartitionId>> stalledPartitionSupplier = List::of;
    private volatile LongSupplier clientBytesSupplier = () -> 0;
    private volatile LongSupplier shardCpuSupplier = () -> 0;
    private ClusterImage peersImage = ClusterImage.EMPTY;
    private Peers peers = Peers.NONE;
    private long elapsedMs;
    private long leaselessMs;
    private boolean isClosed;
    private volatile boolean isolated;
    private volatile @Nullable NetworkMinority minority;

    PeerMonitor(int brokerId, EventLoop loop, Transport transport, WallClocks wallClocks, ImagePublisher publisher) {
        this.brokerId = brokerId;
        this.loop = loop;
        this.transport = transport;
        this.wallClocks = wallClocks;
        this.publisher = publisher;
        this.peerCounts = new PeerCounts(brokerId);
        this.rate = new ProbeRate(loop, this::sendProbes);
        this.load = new LoadMeter(loop.getClock());
    }

    /**
     * Returns the transport for replication, repair, forwarding and transactions, whose peers are probed. A firewall
     * can pass established connections and drop new ones, so each connection that this transport cannot open makes the
     * probes to that peer use a new one too.
     */
    public Transport createMonitoredTransport() {
        return new MonitoredTransport(
                transport,
                endpoint -> loop.execute(() -> recordContact(endpoint)),
                endpoint -> loop.execute(() -> links.values().forEach(link -> link.handleConnectFailure(endpoint))));
    }

    /**
     * Returns whether clients must use other brokers: this one has no lease from a controller, and either a peer knows
     * that it was fenced, or no peer answers. While no controller is up, the peers answer and know nothing newer.
     */
    public boolean isIsolated() {
        return isolated;
    }

    /** {@code listener} gets each change of {@link #isIsolated}, on the control loop. */
    public void setIsolationListener(Consumer<Boolean> listener) {
        isolationListener = listener;
    }

    /** Returns null unless this broker has no lease and is in a {@link NetworkMinority}. */
    public @Nullable NetworkMinority getMinority() {
        return minority;
    }

    /** {@code listener} gets each change of {@link #getMinority}, on the control loop. */
    public void setMinorityListener(Consumer<@Nullable NetworkMinority> listener) {
        minorityListener = listener;
    }

    /**
     * {@code listener} runs on the control loop when a peer stays fenced after it fell unresponsive, as in a pause or a
     * power loss.
     */
    public void setUnresponsivePeerListener(Runnable listener) {
        unresponsivePeerListener = listener;
    }

    /** {@code supplier} must be thread-safe. See {@link HealthReport#stalledPartitions}. */
    public void setStalledPartitionSupplier(Supplier<List<PartitionId>> supplier) {
        stalledPartitionSupplier = supplier;
    }

    /** {@code supplier} must be thread-safe, and return the total of the produced and fetched bytes. */
    public void setClientBytesSupplier(LongSupplier supplier) {
        clientBytesSupplier = supplier;
    }

    /** {@code supplier} must be thread-safe, and return the shards' CPU time in nanoseconds per usable thread. */
    public void setShardCpuSupplier(LongSupplier supplier) {
        shardCpuSupplier = supplier;
    }

    public List<HealthReport.Peer> listPeerReports() {
        return links.values().stream().map(PeerLink::createReport).toList();
    }

    HealthReport createReport(@Nullable Long controllerProbeAgeMs) {
        List<PartitionId> stalledPartitions = stalledPartitionSupplier.get();
        return new HealthReport(
                load.getCpuPercent(),
                load.getPeakClientBytesPerSecond(),
                listPeerReports(),
                stalledPartitions.isEmpty() ? null : stalledPartitions,
                controllerProbeAgeMs);
    }

    /** Thread-safe. */
    void start() {
        transport.registerService(ControllerServices.PEER_PROBES, loop, ProbeResponder::new);
    }

    /** Called every {@link ControllerLink#TICK_MS}. */
    void handleTick() {
        elapsedMs += ControllerLink.TICK_MS;
        rate.handleTick(links.size(), getLateThresholdMs(brokerId));
        links.values().forEach(PeerLink::handleTick);
        if (elapsedMs % PEER_UPDATE_INTERVAL_MS == 0) {
            updatePeers();
        }
        if (elapsedMs % LoadMeter.INTERVAL_MS == 0) {
            load.takeSample(shardCpuSupplier.getAsLong(), clientBytesSupplier.getAsLong());
        }
        leaselessMs = publisher.hasLease() ? 0 : leaselessMs + ControllerLink.TICK_MS;
        updateIsolation();
        updateMinority();
    }

    /** Probes exactly the peers that are unfenced. Brokers of the initial cluster version do not answer probes. */
    void updateLinks() {
        ClusterImage image = publisher.getAppliedImage();
        peerCounts.applyImage(image);
        for (Map.Entry<Integer, PeerLink> entry : List.copyOf(links.entrySet())) {
            BrokerInfo peer = findProbedPeer(image, entry.getKey());
            if (peer == null || peer.epoch() != entry.getValue().getPeerEpoch()) {
                links.remove(entry.getKey());
                probeOrder.remove(entry.getValue());
                entry.getValue().close();
                // A process that ends is fenced sooner, and its clients notice by themselves.
                if (entry.getValue().isUnreachable()) {
                    loop.scheduleMs(UNRESPONSIVE_PEER_DELAY_MS, () -> reportIfFenced(entry.getKey()));
                }
            }
        }
        for (int peerId : peers.brokerIds()) {
            BrokerInfo peer = findProbedPeer(image, peerId);
            if (peer != null && !links.containsKey(peerId)) {
                PeerLink link = new PeerLink(
                        brokerId,
                        image.formationId(),
                        peer,
                        loop,
                        transport,
                        wallClocks,
                        rate,
                        () -> getLateThresholdMs(peerId));
                links.put(peerId, link);
                probeOrder.add(link);
            }
        }
    }

    void close() {
        isClosed = true;
        rate.close();
        peers = Peers.NONE;
        updateLinks();
    }

    private long getLateThresholdMs(int peerId) {
        BrokerOverrides overrides = publisher.getAppliedImage().overrides();
        return Math.max(overrides.getSlowBrokerMinDelayMs(brokerId), overrides.getSlowBrokerMinDelayMs(peerId));
    }

    private void reportIfFenced(int peerId) {
        BrokerInfo peer = publisher.getAppliedImage().brokers().get(peerId);
        if (peer != null && peer.fenced()) {
            unresponsivePeerListener.run();
        }
    }

    private @Nullable BrokerInfo findProbedPeer(ClusterImage image, int peerId) {
        BrokerInfo peer = image.brokers().get(peerId);
        boolean isProbed = peers.brokerIds().contains(peerId);
        return isProbed && peer != null && !peer.fenced() ? peer : null;
    }

    @SuppressWarnings("ReferenceEquality") // Images share their unchanged parts.
    private void updatePeers() {
        ClusterImage image = publisher.getAppliedImage();
        if (image.topics() != peersImage.topics() || (image != peersImage && links.size() < 2)) {
            selectPeers(image);
        }
    }

    private void selectPeers(ClusterImage image) {
        peersImage = image;
        peerCounts.applyImage(image);
        contactedIds.retainAll(image.brokers().keySet());
        peers = Peers.findPeers(image, brokerId, peerCounts, contactedIds);
        updateLinks();
    }

    /** A connection that outlives the last shared partition is replaced at its first timeout, and gets here again. */
    private void recordContact(Endpoint endpoint) {
        ClusterImage image = publisher.getAppliedImage();
        peerCounts.applyImage(image);
        Set<Integer> sharingIds = peerCounts.listPeerIds();
        for (BrokerInfo broker : image.brokers().values()) {
            if (!isClosed
                    && broker.id() != brokerId
                    && broker.internalEndpoint().equals(endpoint)
                    && !sharingIds.contains(broker.id())
                    && contactedIds.add(broker.id())) {
                selectPeers(image);
            }
        }
    }

    private void sendProbes(int maxCount) {
        for (int count = Math.min(probeOrder.size(), maxCount); count > 0; count--) {
            PeerLink link = probeOrder.remove();
            probeOrder.add(link);
            link.sendProbe();
        }
    }

    private void updateMinority() {
        NetworkMinority newMinority = leaselessMs < ISOLATION_DELAY_MS ? null : findMinority();
        if (Objects.equals(minority, newMinority)) {
            return;
        }
        minority = newMinority;
        minorityListener.accept(newMinority);
        if (newMinority != null) {
            LOG.warn(
                    "Broker {} has no lease from a controller and reaches only brokers {}. It sends the clients of"
                            + " partitions that need other brokers elsewhere",
                    brokerId,
                    new TreeSet<>(newMinority.brokerIds()));
        } else {
            LOG.info("Broker {} reaches a controller or a majority of its peers again", brokerId);
        }
    }

    private @Nullable NetworkMinority findMinority() {
        Set<Integer> reachableIds = new HashSet<>(Set.of(brokerId));
        links.forEach((peerId, link) -> {
            if (!link.isUnreachable()) {
                reachableIds.add(peerId);
            }
        });
        return 2 * reachableIds.size() <= links.size() + 1 ? new NetworkMinority(reachableIds) : null;
    }

    private void updateIsolation() {
        String reason = leaselessMs < ISOLATION_DELAY_MS ? null : findIsolationReason();
        if (isolated == (reason != null)) {
            return;
        }
        isolated = reason != null;
        isolationListener.accept(isolated);
        if (isolated) {
            CodeProbes.recordHit("controller.broker_isolated");
            LOG.warn(
                    "Broker {} sends its clients to other brokers: it has no lease from a controller, and {}",
                    brokerId,
                    reason);
        } else {
            LOG.info("Broker {} serves clients again", brokerId);
        }
    }

    private @Nullable String findIsolationReason() {
        // Metadata can still arrive on a link that is cut in one direction, but only a lease ends the isolation.
        long version = isolated ? 0 : publisher.getAppliedImage().version();
        if (links.values().stream().anyMatch(link -> link.hasReportedFencingSince(version))) {
            return "a peer reports that it is fenced";
        }
        boolean hasLostAllPeers = !links.isEmpty() && links.values().stream().allMatch(PeerLink::isUnreachable);
        return hasLostAllPeers && !peers.leadsAlone() ? "no peer answers" : null;
    }

    private final class ProbeResponder implements ConnectionListener {
        private final Connection connection;

        ProbeResponder(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(ByteBuf message) {
            PeerProbe probe = PeerProbe.CODEC.decode(message);
            if (!Boolean.FALSE.equals(probe.hasSeenDelay())) {
                rate.recordPeerDelay();
            }
            ClusterImage image = publisher.getAppliedImage();
            BrokerInfo sender = image.brokers().get(probe.brokerId());
            if (connection.isWritable()) {
                ControllerServices.sendMessage(
                        connection,
                        PeerProbe.Response.CODEC,
                        new PeerProbe.Response(
                                image.formationId(),
                                brokerId,
                                probe.sendTimeNanos(),
                                loop.getClock().getWallClockMs(),
                                image.version(),
                                sender == null || sender.fenced()));
            }
        }

        @Override
        public void onClosed(CloseCause cause) {}
    }
}
