package io.runflat.replication.shard;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.repair.PeerBatchReader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.OffsetRange;
import io.runflat.transport.Transport;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A directory without spare space cannot backfill, so its quarantine would stay. Instead, this reads and verifies the
 * absent ranges of each replica on two peers, one replica at a time. Owned by the shard's event loop.
 */
final class QuarantineVerifier {
    private static final long CHECK_INTERVAL_MS = 2_000;

    private final Transport transport;
    private final ShardContext shard;
    private final ShardLogs logs;
    private final Collection<? extends Partition> replicas;
    private final Queue<ReplicaState> queuedReplicas = new ArrayDeque<>();

    /** For each unfinished replica and peer, the offset below which the absent ranges are verified. */
    private final Map<ReplicaState, Map<PeerCopy, Long>> verifiedOffsets = new HashMap<>();

    private boolean isRunning;

    /** {@code replicas} is a live view. */
    QuarantineVerifier(
            ShardContext shard, ShardLogs logs, Collection<? extends Partition> replicas, Transport transport) {
        this.shard = shard;
        this.logs = logs;
        this.replicas = replicas;
        this.transport = transport;
    }

    /** Thread-safe. */
    void startChecks() {
        shard.getLoop().schedulePeriodic(CHECK_INTERVAL_MS, this::checkReplicas);
    }

    private void checkReplicas() {
        if (!logs.hasQuarantinedFiles() || !shard.isCurrentIncarnation()) {
            return;
        }
        if (logs.hasDirectoryWithoutSpareSpace()) {
            logs.releaseQuarantinedFiles(shard.getImage());
        }
        if (!isRunning) {
            replicas.stream()
                    .map(replica -> ((Replica) replica).getState())
                    .filter(this::needsVerification)
                    .forEach(queuedReplicas::add);
            verifiedOffsets.keySet().retainAll(Set.copyOf(queuedReplicas));
            verifyNextReplica();
        }
    }

    /** The absent ranges must include all that the quarantine may have. A full replica may not be admitted. */
    private boolean needsVerification(ReplicaState replica) {
        return replica.getDirectory().getQuarantinedFileCount() > 0
                && !replica.getDirectory().hasSpareSpace()
                && replica.hasPassedEarlierCommits()
                && replica.getInfo().forcedElectionEpoch() < 0
                && !logs.isVerified(replica);
    }

    private void verifyNextReplica() {
        ReplicaState replica = queuedReplicas.poll();
        isRunning = replica != null;
        if (replica != null) {
            shard.getLoop().execute(() -> verifyReplica(replica));
        }
    }

    private void verifyReplica(ReplicaState replica) {
        PartitionInfo info = replica.getInfo();
        List<PeerCopy> peers =
                QuarantineRelease.listWholePeers(shard.getImage(), replica.getId(), info, shard.getBrokerId());
        if (peers.size() < QuarantineRelease.REQUIRED_PEER_COUNT || !replica.hasPassedEarlierCommits()) {
            verifyNextReplica();
        } else {
            verifyPeers(replica, peers.subList(0, QuarantineRelease.REQUIRED_PEER_COUNT), 0);
        }
    }

    private void verifyPeers(ReplicaState replica, List<PeerCopy> peers, int peerIndex) {
        if (peerIndex == peers.size()) {
            CodeProbes.recordHit("replication.quarantine_verified");
            logs.recordVerification(replica.getId(), peers);
            verifyNextReplica();
            return;
        }
        PeerCopy peer = peers.get(peerIndex);
        verifyRanges(
                replica,
                peer,
                new PeerBatchReader(replica, transport, RangeRequest.Purpose.COMPACTION, id -> id == peer.brokerId()),
                () -> verifyPeers(replica, peers, peerIndex + 1));
    }

    /** After a failure, the next round resumes. */
    private void verifyRanges(ReplicaState replica, PeerCopy peer, PeerBatchReader reader, Runnable onVerified) {
        Map<PeerCopy, Long> offsets = verifiedOffsets.computeIfAbsent(replica, _ -> new HashMap<>());
        OffsetRange range = findAbsentRange(replica, offsets.getOrDefault(peer, 0L));
        if (range == null) {
            reader.close();
            onVerified.run();
            return;
        }
        reader.readBatches(range, result -> {
            if (result == null) {
                reader.close();
                verifyNextReplica();
            } else {
                result.batches().release();
                offsets.put(peer, result.range().endOffset());
                shard.getLoop().execute(() -> verifyRanges(replica, peer, reader, onVerified));
            }
        });
    }

    private static @Nullable OffsetRange findAbsentRange(ReplicaState replica, long offset) {
        return replica.getLog().getRanges().listAbsentRanges().stream()
                .map(AbsentRange::range)
                .filter(range -> range.endOffset() > offset)
                .map(range -> new OffsetRange(Math.max(offset, range.startOffset()), range.endOffset()))
                .findFirst()
                .orElse(null);
    }
}
