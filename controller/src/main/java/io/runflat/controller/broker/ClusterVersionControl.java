package io.runflat.controller.broker;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.controller.balance.Pins;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster version once every controller and registered broker supports the latest one.
 *
 * <p>A round connects to one node after the other and reads its highest cluster version from the handshake. It ends at
 * the first node that is older or unreachable. A stored registration would not show that a node was rolled back.
 */
public final class ClusterVersionControl {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterVersionControl.class);
    private static final long ROUND_INTERVAL_MS = 1_000;
    private static final long PROBE_TIMEOUT_MS = 5_000;

    private record Node(int nodeId, Endpoint endpoint, String serviceName) {}

    private record Incarnation(int brokerId, long epoch) {}

    private final int localNodeId;
    private final Supplier<Map<Integer, Endpoint>> voters;
    private final MetadataWriter writer;
    private final MetadataState state;
    private final Transport transport;
    private final EventLoop loop;
    private final Queue<Node> remainingNodes = new ArrayDeque<>();
    private List<Incarnation> probedIncarnations = List.of();
    private @Nullable Connection probe;
    private long stepAgeMs;
    private @Nullable Node lastBlockingNode;

    /** Each round reads {@code voters} again, because an operator may move a controller. */
    public ClusterVersionControl(
            int localNodeId,
            Supplier<Map<Integer, Endpoint>> voters,
            MetadataWriter writer,
            Transport transport,
            EventLoop loop) {
        this.localNodeId = localNodeId;
        this.voters = voters;
        this.writer = writer;
        this.state = writer.getState();
        this.transport = transport;
        this.loop = loop;
    }

    /**
     * Writes the records of a version change, unless the cluster has {@code version} or a higher one. They repeat the
     * credentials, because snapshots of earlier releases omit a part of that state.
     */
    public static void raiseVersion(MetadataWriter writer, int version) {
        MetadataState state = writer.getState();
        if (state.getClusterVersion() < version) {
            LOG.info("Raising the cluster version from {} to {}", state.getClusterVersion(), version);
            boolean arePinsUnknown = state.getClusterVersion() < ClusterVersion.BALANCING;
            writer.writeRecord(new MetadataRecord.ClusterVersionChange(version));
            // Earlier releases do not record which assignments are an operator's.
            if (arePinsUnknown && !state.getBrokerOverrides().isRebalancing()) {
                state.getTopics().forEach(topic -> Pins.pinPartitions(writer, topic, 0));
            }
            state.getSecurity().createUpgradeRecords().forEach(writer::writeRecord);
        }
    }

    public void advanceTime(long elapsedMs) {
        stepAgeMs += elapsedMs;
        if (probe != null && stepAgeMs >= PROBE_TIMEOUT_MS) {
            abortRound();
        } else if (probe == null
                && stepAgeMs >= ROUND_INTERVAL_MS
                && state.getClusterVersion() < ClusterVersion.LATEST) {
            startRound();
        }
    }

    public void close() {
        stepAgeMs = 0;
        if (probe != null) {
            probe.close();
            probe = null;
        }
    }

    private void startRound() {
        probedIncarnations = listIncarnations();
        voters.get().forEach((nodeId, endpoint) -> {
            if (nodeId != localNodeId) {
                remainingNodes.add(new Node(nodeId, endpoint, ControllerServices.HEARTBEATS));
            }
        });
        for (BrokerInfo broker : state.getBrokers()) {
            remainingNodes.add(new Node(broker.id(), broker.internalEndpoint(), ControllerServices.PROBES));
        }
        probeNextNode();
    }

    private void probeNextNode() {
        close();
        Node node = remainingNodes.peek();
        if (node != null) {
            probe = transport.connect(node.endpoint(), node.serviceName(), loop, new ProbeListener());
        } else if (probedIncarnations.equals(listIncarnations())) {
            CodeProbes.recordHit("controller.cluster_version_raised");
            raiseVersion(writer, ClusterVersion.LATEST);
        }
    }

    private void abortRound() {
        close();
        Node node = remainingNodes.element();
        if (!node.equals(lastBlockingNode)) {
            lastBlockingNode = node;
            LOG.info(
                    "The cluster version stays {}: node {} at {} is unreachable or does not support version {}",
                    state.getClusterVersion(),
                    node.nodeId(),
                    node.endpoint(),
                    ClusterVersion.LATEST);
        }
        remainingNodes.clear();
    }

    private List<Incarnation> listIncarnations() {
        return state.getBrokers().stream()
                .map(broker -> new Incarnation(broker.id(), broker.epoch()))
                .toList();
    }

    private final class ProbeListener implements ConnectionListener {
        @Override
        public void onConnected() {
            if (probe != null && probe.getAcceptorClusterVersion() >= ClusterVersion.LATEST) {
                // A broker answers any message.
                ControllerServices.sendMessage(probe, Heartbeat.CODEC, new Heartbeat(0, 0, null, 0));
            } else {
                abortRound();
            }
        }

        @Override
        public void onMessage(ByteBuf message) {
            if (isReplyFrom(remainingNodes.element(), message)) {
                remainingNodes.remove();
                probeNextNode();
            } else {
                abortRound();
            }
        }

        /** Another node may have taken over the address. */
        private boolean isReplyFrom(Node node, ByteBuf message) {
            if (node.serviceName().equals(ControllerServices.HEARTBEATS)) {
                return Objects.equals(ControllerStatus.CODEC.decode(message).nodeId(), node.nodeId());
            }
            MetadataRecord.Broker registration = state.findRegistration(node.nodeId());
            return registration != null
                    && message.readableBytes() == Long.BYTES
                    && message.readLong() == registration.incarnationId();
        }

        @Override
        public void onClosed(CloseCause cause) {
            abortRound();
        }
    }
}
