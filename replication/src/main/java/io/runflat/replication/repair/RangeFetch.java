package io.runflat.replication.repair;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeRequest.Purpose;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.CompactionState;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.WriteTimes;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies consecutive data from the peers into one new file, which then replaces those offsets. It ends at the end of
 * the peer's segment, so the copy has that segment's size and write time. The next request overlaps the previous write.
 *
 * <p>Offsets are lost only if every other replica has answered that it lacks them: a peer that is down may hold the
 * last copy.
 */
final class RangeFetch {
    private static final Logger LOG = LoggerFactory.getLogger(RangeFetch.class);
    private static final int MAX_PENDING_WRITES = 2;

    /** A stalled or failed directory must not hold the shard's other fetches. */
    private static final long WRITE_TIMEOUT_MS = 30_000;

    /**
     * What to fetch.
     *
     * @param anchorOffset see {@link RangeRequest}
     * @param maxBytes the fetch ends once it has received this much
     */
    record Target(OffsetRange range, long anchorOffset, long maxBytes) {
        Target(OffsetRange range, long anchorOffset) {
            this(range, anchorOffset, Long.MAX_VALUE);
        }
    }

    /** How the fetch runs. Both answers may change while it does. */
    interface Policy {
        default Purpose getPurpose() {
            return Purpose.BACKGROUND;
        }

        /** Returns whether the fetch should commit what it has and end. */
        default boolean isPaused() {
            return false;
        }
    }

    /**
     * The offsets that a fetch has replaced, or that no peer could supply now.
     *
     * @param copiedBytes 0 if nothing was replaced
     */
    record Result(OffsetRange range, long copiedBytes) {}

    private final ReplicaState replica;
    private final PartitionLog log;
    private final RangePeers peers;
    private final Queue<BrokerInfo> remainingPeers;
    private final Policy policy;
    private final long maxBytes;
    private final int partitionEpoch;
    private final Consumer<Result> callback;

    /** The replicas that have no good copy from {@link #startOffset} to {@link #missingEndOffset}. */
    private final Set<Integer> lackingBrokerIds = new HashSet<>();

    /** The peers that have answered from an unsorted segment. Each yields to the next peer once. */
    private final Set<Integer> unsortedBrokerIds = new HashSet<>();

    private long anchorOffset;
    private long startOffset;
    private long endOffset;
    private long missingEndOffset;

    /** The end of the data that was passed to the writer. */
    private long nextOffset;

    private @Nullable RangeWriter writer;
    private @Nullable WriteTimes times;
    private @Nullable ScheduledTask writeTimeout;
    private long receivedBytes;
    private int pendingWriteCount;
    private long writerStartOffset;
    private boolean hasRejectedData;
    private boolean requestOpen;
    private boolean finished;

    RangeFetch(ReplicaState replica, RangePeers peers, Policy policy, Target target, Consumer<Result> callback) {
        this.policy = policy;
        this.maxBytes = target.maxBytes();
        this.partitionEpoch = replica.getInfo().partitionEpoch();
        this.replica = replica;
        this.log = replica.getLog();
        this.peers = peers;
        this.remainingPeers = new ArrayDeque<>(peers.listPeers());
        this.callback = callback;
        this.anchorOffset = target.anchorOffset();
        this.startOffset = target.range().startOffset();
        this.nextOffset = startOffset;
        this.endOffset = target.range().endOffset();
        this.missingEndOffset = endOffset;
        lackingBrokerIds.add(replica.getShard().getBrokerId());
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    /** Starts the fetch, and continues it after each response and each write. */
    void continueFetch() {
        if (finished || requestOpen) {
            return;
        }
        RangeWriter current = writer;
        if (current != null && pendingWriteCount == 0 && current.getEndOffset() < nextOffset) {
            handleRejectedData(current);
        }
        while (!hasRejectedData && !remainingPeers.isEmpty() && !mayUsePeer(remainingPeers.element())) {
            remainingPeers.remove();
        }
        if (nextOffset < endOffset && !remainingPeers.isEmpty() && receivedBytes < maxBytes && !policy.isPaused()) {
            if (pendingWriteCount < MAX_PENDING_WRITES && !hasRejectedData) {
                sendRequest(remainingPeers.element());
            }
        } else if (pendingWriteCount == 0) {
            completeFetch();
        }
    }

    /**
     * No purge of tombstones has waited for a log that is not admitted, such as an old disk. It may hold a value whose
     * tombstone another replica has removed, so it supplies a compacted topic only with offsets that every admitted
     * replica lacks.
     */
    private boolean mayUsePeer(BrokerInfo peer) {
        return peers.isRunning(peer)
                && (!replica.getTopic().config().isCompacted()
                        || replica.isPeerAdmitted(peer.id())
                        || replica.getInfo().replicas().stream()
                                .allMatch(id -> lackingBrokerIds.contains(id) || !replica.isPeerAdmitted(id)));
    }

    /** Ends the fetch at once, and keeps nothing that is not committed. */
    void abortFetch() {
        if (writer != null) {
            writer.abortRange();
        }
        reportResult(endOffset, 0);
    }

    private void sendRequest(BrokerInfo peer) {
        requestOpen = true;
        ShardContext shard = replica.getShard();
        shard.waitForThrottle(
                shard.getFollowerThrottle(), () -> !finished && policy.getPurpose() == Purpose.THROTTLED, () -> {
                    if (!finished) {
                        RangeRequest request = new RangeRequest(
                                replica.getId(), nextOffset, endOffset, anchorOffset, policy.getPurpose());
                        peers.sendRequest(peer, request, response -> completeRequest(peer, request, response));
                    }
                });
    }

    private void completeRequest(BrokerInfo peer, RangeRequest request, RangeResponse response) {
        requestOpen = false;
        if (request.purpose() == Purpose.THROTTLED) {
            replica.getShard().getFollowerThrottle().chargeBytes(response.getDataBytes());
        }
        if (!finished) {
            handleResponse(peer.id(), response);
            continueFetch();
        }
    }

    private void handleResponse(int peerId, RangeResponse response) {
        if (response.startOffset() > Math.max(nextOffset, log.getStartOffset()) && peers.hasSameHistory(peerId)) {
            // A leader has decided to delete the data below that offset.

            CodeProbes.recordHit("replication.repair_below_peer_start");
            log.advanceStartOffset(Math.min(response.startOffset(), log.getCommittedOffset()), () -> {});
        }
        if (response.head() != null && replica.adoptRemoteHead(response.head())) {
            // The next fetch omits the offsets that are now remote.
            CodeProbes.recordHit("replication.head_adopted_from_peer");
            remainingPeers.clear();
            return;
        }
        if (anchorOffset != RangeRequest.NO_ANCHOR && !(response.data() instanceof RangeData.Unavailable)) {
            anchorOffset = RangeRequest.NO_ANCHOR;
            startOffset = response.offset();
            nextOffset = startOffset;
        }
        EpochMarker conflict = log.findConflictingEpochMarker(response.markers());
        if (conflict != null) {
            handleConflict(peerId, conflict.offset());
            return;
        }
        if (response.isUnsorted() && unsortedBrokerIds.add(peerId) && hasAlternativePeer()) {
            CodeProbes.recordHit("replication.unsorted_peer_skipped");
            remainingPeers.add(remainingPeers.remove());
            return;
        }
        if (response.startOffset() > Math.max(nextOffset, log.getStartOffset())) {
            // This log cannot adopt that start. Unless another peer has the offsets, the next fetch continues there.
            missingEndOffset = Math.min(missingEndOffset, response.startOffset());
        }
        switch (response.data()) {
            case RangeData.Records records
            when matchesLog(records, response.leaderEpoch()) ->
                writeRecords(records, findMaxCleanOffset(peerId, response.leaderEpoch()));
            // Batches of another epoch are an uncommitted suffix.
            case RangeData.Records _ -> skipLackingPeer(peerId, Long.MAX_VALUE);
            case RangeData.Missing missing -> skipLackingPeer(peerId, missing.endOffset());
            case RangeData.Unavailable _, RangeData.Remote _ -> remainingPeers.remove();
        }
    }

    /** Returns whether the next peer may have a sorted copy, and is expected to answer. */
    private boolean hasAlternativePeer() {
        return remainingPeers.stream()
                .skip(1)
                .limit(1)
                .anyMatch(peer -> !unsortedBrokerIds.contains(peer.id())
                        && replica.isPeerAdmitted(peer.id())
                        && !peers.isImpaired(peer.id()));
    }

    /**
     * The peer's records from {@code conflictOffset} on are of another metadata history, although their epochs may
     * match.
     */
    private void handleConflict(int peerId, long conflictOffset) {
        CodeProbes.recordHit("replication.range_of_other_history");
        if (conflictOffset <= Math.max(nextOffset, log.getStartOffset())) {
            skipLackingPeer(peerId, Long.MAX_VALUE);
        } else if (writer == null && conflictOffset < endOffset) {
            endOffset = conflictOffset;
            missingEndOffset = Math.min(missingEndOffset, conflictOffset);
        } else {
            // The writer would accept those records, so the next fetch continues here.
            endOffset = nextOffset;
        }
    }

    private boolean matchesLog(RangeData.Records records, int leaderEpoch) {
        return leaderEpoch
                == log.getEpochHistory().findEpochOfOffset(records.range().startOffset());
    }

    private void skipLackingPeer(int peerId, long peerMissingEndOffset) {
        remainingPeers.remove();
        lackingBrokerIds.add(peerId);
        missingEndOffset = Math.min(missingEndOffset, peerMissingEndOffset);
    }

    /**
     * A forced election reuses offsets, so the clean offset of a peer that may have missed it can refer to discarded
     * records. Offsets from before the election are common to both logs if they are requested or absent, or if a purge
     * has passed them.
     */
    private long findMaxCleanOffset(int peerId, int leaderEpoch) {
        int electionEpoch = replica.getInfo().forcedElectionEpoch();
        if (leaderEpoch >= electionEpoch || peers.hasSameHistory(peerId)) {
            return Long.MAX_VALUE;
        }
        LogPosition electionStart = log.getEpochHistory().findEpochEnd(electionEpoch - 1);
        long electionOffset = electionStart == null ? Long.MAX_VALUE : electionStart.offset();
        long commonEndOffset = log.getRanges().listAbsentRanges().stream()
                .mapToLong(absent -> absent.range().endOffset())
                .filter(offset -> offset <= electionOffset)
                .reduce(Math.max(missingEndOffset, log.getRanges().getPurgeOffset()), Math::max);
        return Math.min(commonEndOffset, electionOffset);
    }

    private void writeRecords(RangeData.Records records, long maxCleanOffset) {
        long firstOffset = records.range().startOffset();
        CompactionState compaction = records.times().compaction().limitCleanOffset(maxCleanOffset);
        if (times != null && !times.compaction().equals(compaction)) {
            // A file has one compaction state, so the next fetch continues here.
            endOffset = nextOffset;
            return;
        }
        if (times == null
                && !log.getRanges()
                        .admitRange(
                                new OffsetRange(
                                        firstOffset,
                                        Math.max(firstOffset, Math.min(endOffset, records.heldEndOffset()))),
                                compaction)) {
            remainingPeers.remove();
            return;
        }
        RangeWriter current = writer;
        if (current == null && firstOffset <= Math.max(nextOffset, log.getStartOffset()) && firstOffset < endOffset) {
            current = log.getRanges()
                    .createWriter(firstOffset, endOffset, policy.getPurpose().getWorkClass());
            writer = current;
            writerStartOffset = firstOffset;
        } else if (current == null || firstOffset != nextOffset) {
            remainingPeers.remove();
            return;
        }
        // The write time of the last offset also bounds those of the others.
        times = new WriteTimes(records.times().writeTimeMs(), times == null ? compaction : times.compaction());
        endOffset = Math.min(endOffset, records.heldEndOffset());
        nextOffset = Math.min(endOffset, records.range().endOffset());
        long expectedEndOffset = nextOffset;
        receivedBytes += records.data().readableBytes();
        pendingWriteCount++;
        restartWriteTimeout();
        current.appendData(records.data(), () -> {
            pendingWriteCount--;
            if (pendingWriteCount == 0) {
                cancelWriteTimeout();
            }
            hasRejectedData |= Objects.requireNonNull(writer).getEndOffset() < expectedEndOffset;
            continueFetch();
        });
    }

    /** The disk is full, or the peer's data continues in another epoch or is invalid. The next peer continues. */
    private void handleRejectedData(RangeWriter current) {
        hasRejectedData = false;
        remainingPeers.poll();
        nextOffset = current.getEndOffset();
        if (nextOffset == writerStartOffset) {
            // The file is empty, so it can take the next peer's compaction state.
            times = null;
        }
    }

    private void completeFetch() {
        RangeWriter current = writer;
        if (current != null && current.getEndOffset() > Math.max(startOffset, writerStartOffset)) {
            restartWriteTimeout();
            remainingPeers.clear();
            current.commitRange(
                    WriteTimes.UNKNOWN.equals(times) ? null : times,
                    isReplaced -> reportResult(current.getEndOffset(), isReplaced ? receivedBytes : 0));
            return;
        }
        if (current != null) {
            current.abortRange();
        } else if (isLossCertain()) {
            declareLoss(new OffsetRange(startOffset, missingEndOffset));
        }
        reportResult(missingEndOffset, 0);
    }

    /**
     * After a metadata change, a peer that lacked the offsets may have copied them from one that was then released. A
     * fetch for a reader declares no loss, because its offset may be inside a batch; the backfill does.
     */
    private boolean isLossCertain() {
        return lackingBrokerIds.containsAll(replica.getInfo().replicas())
                && replica.getInfo().partitionEpoch() == partitionEpoch
                && policy.getPurpose() != Purpose.READER;
    }

    private void declareLoss(OffsetRange range) {
        if (log.getDamage().markLost(range)) {
            CodeProbes.recordHit("replication.range_lost");
            LOG.error(
                    "No replica of {} has a good copy of {}. Consumers get CORRUPT_MESSAGE there, until they seek to"
                            + " offset {} or the records below it are deleted",
                    replica,
                    range,
                    range.endOffset());
            replica.notifyListeners();
        }
    }

    private void restartWriteTimeout() {
        cancelWriteTimeout();
        writeTimeout = replica.getShard().getLoop().scheduleMs(WRITE_TIMEOUT_MS, this::abortFetch);
    }

    private void cancelWriteTimeout() {
        if (writeTimeout != null) {
            writeTimeout.cancel();
        }
    }

    private void reportResult(long resultEndOffset, long copiedBytes) {
        if (!finished) {
            finished = true;
            cancelWriteTimeout();
            if (requestOpen) {
                peers.closeConnection();
            }
            callback.accept(new Result(new OffsetRange(startOffset, resultEndOffset), copiedBytes));
        }
    }
}
