package io.runflat.lifecycle;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends heartbeats to every controller and selects the active one with the highest term. A new leader announces itself
 * on its existing connections, so a paused or partitioned predecessor delays nothing beyond the election.
 */
final class ControllerLocator {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerLocator.class);
    private static final long HEARTBEAT_INTERVAL_MS = 200;
    private static final long MIN_HEARTBEAT_INTERVAL_MS = 20;

    /** {@code nodeId} leads the formation {@code formationId}. */
    record Selection(int nodeId, long formationId, Endpoint endpoint) {}

    private final EventLoop loop;
    private final Transport transport;
    private final ClusterMember member;
    private final Supplier<Heartbeat> heartbeatFactory;
    private final Runnable onSelectionChanged;
    private final List<Voter> voters = new ArrayList<>();
    private @Nullable Voter active;
    private volatile @Nullable Selection selection;
    private long heartbeatAgeMs;
    private long nextExtraHeartbeatMs;
    private boolean extraHeartbeatScheduled;

    ControllerLocator(
            SortedMap<Integer, Endpoint> controllers,
            EventLoop loop,
            Transport transport,
            ClusterMember member,
            Supplier<Heartbeat> heartbeatFactory,
            Runnable onSelectionChanged) {
        this.loop = loop;
        this.transport = transport;
        this.member = member;
        this.heartbeatFactory = heartbeatFactory;
        this.onSelectionChanged = onSelectionChanged;
        this.nextExtraHeartbeatMs = loop.getClock().getMonotonicMs();
        controllers.forEach((nodeId, endpoint) -> voters.add(new Voter(nodeId, endpoint)));
    }

    void start() {
        voters.forEach(voter -> voter.link.connect());
    }

    /** Thread-safe. */
    @Nullable
    Selection getSelection() {
        return selection;
    }

    /** Thread-safe. */
    int getActiveControllerId() {
        Selection current = selection;
        return current == null ? MetadataLog.NO_LEADER : current.nodeId();
    }

    /** Returns whether the selected controller is answering heartbeats, so that its loop is running. */
    boolean isActiveControllerResponsive() {
        return active != null && active.link.hasReceivedWithin(2 * HEARTBEAT_INTERVAL_MS);
    }

    void handleTick() {
        voters.forEach(voter -> voter.link.handleTick());
        heartbeatAgeMs += ControllerLink.TICK_MS;
        if (heartbeatAgeMs >= HEARTBEAT_INTERVAL_MS) {
            heartbeatAgeMs = 0;
            voters.forEach(Voter::sendHeartbeat);
        }
    }

    /** Reports a change to the active controller ahead of the next periodic heartbeat, at a bounded rate. */
    void scheduleExtraHeartbeat() {
        if (extraHeartbeatScheduled) {
            return;
        }
        extraHeartbeatScheduled = true;
        loop.scheduleMs(Math.max(0, nextExtraHeartbeatMs - loop.getClock().getMonotonicMs()), () -> {
            extraHeartbeatScheduled = false;
            nextExtraHeartbeatMs = loop.getClock().getMonotonicMs() + MIN_HEARTBEAT_INTERVAL_MS;
            if (active != null) {
                active.sendHeartbeat();
            }
        });
    }

    void close() {
        voters.forEach(voter -> voter.activeStatus = null);
        voters.forEach(voter -> voter.link.disconnect());
    }

    /** The configuration may omit members of the quorum, and any of them can become active. */
    private void addAnnouncedVoters(Map<Integer, Endpoint> announcedEndpoints) {
        new TreeMap<>(announcedEndpoints).forEach((nodeId, endpoint) -> {
            if (voters.stream().noneMatch(voter -> voter.nodeId == nodeId)) {
                Voter voter = new Voter(nodeId, endpoint);
                voters.add(voter);
                voter.link.connect();
            }
        });
    }

    /** A controller that is added later is announced again. */
    private void removeOtherVoters(Set<Integer> voterIds) {
        for (Voter voter : List.copyOf(voters)) {
            if (!voter.equals(active) && !voterIds.contains(voter.nodeId)) {
                voters.remove(voter);
                voter.link.disconnect();
            }
        }
    }

    private void selectController() {
        Selection best = null;
        long bestTerm = -1;
        active = null;
        for (Voter voter : voters) {
            ControllerStatus status = voter.activeStatus;
            if (status != null && status.term() > bestTerm) {
                bestTerm = status.term();
                best = new Selection(voter.nodeId, status.formationId(), voter.endpoint);
                active = voter;
            }
        }
        if (!Objects.equals(best, selection)) {
            selection = best;
            scheduleExtraHeartbeat();
            onSelectionChanged.run();
        }
    }

    private final class Voter implements ControllerLink.Listener {
        private final int nodeId;
        /** From the configuration, or from the first announcement if that omits this controller. */
        private final Endpoint configuredEndpoint;

        private Endpoint endpoint;
        /** Where this controller last said that it reaches each member. */
        private Map<Integer, Endpoint> announcedEndpoints = Map.of();

        private int attemptCount;
        private @Nullable Endpoint reportedWrongEndpoint;
        private final ControllerLink link;

        /** Present while this controller claims to be active and is acceptable. */
        private @Nullable ControllerStatus activeStatus;

        Voter(int nodeId, Endpoint endpoint) {
            this.nodeId = nodeId;
            this.configuredEndpoint = endpoint;
            this.endpoint = endpoint;
            this.link = new ControllerLink(transport, loop, this::selectEndpoint, ControllerServices.HEARTBEATS, this);
        }

        /** The controller may have moved, so attempts rotate through its configured and announced addresses. */
        private Endpoint selectEndpoint() {
            List<Endpoint> candidates = Stream.concat(
                            Stream.of(configuredEndpoint),
                            voters.stream()
                                    .map(voter -> voter.announcedEndpoints.get(nodeId))
                                    .filter(Objects::nonNull))
                    .distinct()
                    .toList();
            endpoint = candidates.get(Math.floorMod(attemptCount++, candidates.size()));
            return endpoint;
        }

        void sendHeartbeat() {
            if (link.isWritable()) {
                link.sendMessage(Heartbeat.CODEC, heartbeatFactory.get());
            }
        }

        @Override
        public void onConnected() {
            sendHeartbeat();
        }

        @Override
        public void onMessage(ByteBuf message) {
            ControllerStatus status = ControllerStatus.CODEC.decode(message);
            announcedEndpoints = Objects.requireNonNullElse(status.voters(), Map.of());
            addAnnouncedVoters(announcedEndpoints);
            if (status.nodeId() != null && status.nodeId() != nodeId) {
                if (!endpoint.equals(reportedWrongEndpoint)) {
                    reportedWrongEndpoint = endpoint;
                    LOG.warn(
                            "Controller {} answers at {}, the expected address of controller {}. Check controller.quorum.voters",
                            status.nodeId(),
                            endpoint,
                            nodeId);
                }
                link.disconnect();
                return;
            }
            member.onControllerStatus(nodeId, status);
            boolean accepted =
                    status.role() != ControllerStatus.Role.STANDBY && member.acceptController(nodeId, status);
            activeStatus = accepted && status.role() == ControllerStatus.Role.ACTIVE ? status : null;
            selectController();
            if (equals(active) && status.voters() != null) {
                removeOtherVoters(status.voters().keySet());
            }
        }

        @Override
        public void onDisconnected() {
            member.onControllerStatus(nodeId, null);
            activeStatus = null;
            selectController();
        }
    }
}
