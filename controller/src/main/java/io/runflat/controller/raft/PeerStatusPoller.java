package io.runflat.controller.raft;

import io.runflat.common.Clock;
import io.runflat.metadata.MetadataRecord.VoterSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.util.JavaUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds the peers' statuses to the {@link StartupGate}, and logs what a slow start is waiting for. */
final class PeerStatusPoller {
    private static final Logger LOG = LoggerFactory.getLogger(PeerStatusPoller.class);
    private static final long LOG_INTERVAL_MS = 5_000;

    private final int nodeId;

    /** The configured peers, and those of each set that the gate has used. */
    private final Set<Integer> peerIds;

    private final PeerClient client;
    private final StartupGate gate;
    private final Clock clock;
    private final Set<Integer> pendingPeerIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, String> errors = new ConcurrentSkipListMap<>();
    private long lastLogTimeMs;

    PeerStatusPoller(QuorumConfig config, PeerClient client, StartupGate gate, Clock clock) {
        nodeId = config.nodeId();
        peerIds = new TreeSet<>(config.getPeerIds());
        this.client = client;
        this.gate = gate;
        this.clock = clock;
        lastLogTimeMs = clock.getMonotonicMs();
    }

    /** Sends a request to each peer that has none outstanding. */
    void pollPeers(MemberStatus localStatus) {
        VoterSet voterSet = gate.getVoterSet();
        client.updateEndpoints(voterSet);
        voterSet.listIdSets().forEach(peerIds::addAll);
        peerIds.remove(nodeId);
        for (int peerId : peerIds) {
            if (pendingPeerIds.add(peerId)) {
                var _ = client.requestStatus(peerId).whenComplete((status, error) -> {
                    if (error == null) {
                        gate.addPeerStatus(peerId, status, clock.getMonotonicMs());
                        errors.remove(peerId);
                    } else {
                        errors.put(
                                peerId,
                                String.valueOf(JavaUtils.unwrapCompletionException(error)
                                        .getMessage()));
                    }
                    pendingPeerIds.remove(peerId);
                });
            }
        }
        if (clock.getMonotonicMs() - lastLogTimeMs >= LOG_INTERVAL_MS) {
            lastLogTimeMs = clock.getMonotonicMs();
            LOG.warn(
                    "This controller waits to catch up with the quorum; check that the other controllers are running. It started with {}, {}, errors {}",
                    localStatus,
                    gate.describeConfirmation(),
                    errors.values());
        }
    }
}
