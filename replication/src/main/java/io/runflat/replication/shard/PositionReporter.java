package io.runflat.replication.shard;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.ReportPositionsRequest.Reply;
import io.runflat.control.protocol.ReportPositionsRequest.Search;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.remote.UploadedEndLookups;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.Ticker;
import io.runflat.replication.state.UnreadableRanges;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers elections, and repeats the responses until they end. A recovering replica has no role, so its position cannot
 * change before the next leader epoch. In a log search, the logs that no replica uses answer too.
 */
final class PositionReporter {
    private static final long REPEAT_INTERVAL_MS = 250;

    /** After a full restart, faster repetitions would leave the controller no time for the elections. */
    private static final int MAX_REPEATED_REPLIES_PER_MS = 4;

    private static final long REQUEST_TIMEOUT_MS = 2_000;

    /** Larger requests of all shards would time out in the controller's queue, and be repeated. */
    private static final int MAX_REPLIES_PER_REQUEST = 3_000;

    /** Bounds a response. The last range then covers all later ones. */
    private static final int MAX_MISSING_RANGE_COUNT = 16;

    private static final int MAX_MARKER_COUNT = 32;

    /** The JVM would link the generated methods during the first election, which takes milliseconds. */
    private record ElectionId(PartitionId partitionId, int leaderEpoch) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof ElectionId id
                    && leaderEpoch == id.leaderEpoch
                    && partitionId.equals(id.partitionId);
        }

        @Override
        public int hashCode() {
            return 31 * partitionId.hashCode() + leaderEpoch;
        }
    }

    private final ShardContext shard;
    private final ControllerChannel controller;
    private final Map<PartitionId, Replica> replicas;
    private final ShardLogs logs;
    private final int shardIndex;
    private final int shardCount;
    private final Ticker.Task reportTask;

    private final Set<Replica> recoveringReplicas = new LinkedHashSet<>();
    private final UploadedEndLookups uploadedEnds = new UploadedEndLookups();
    private final List<Replica> newVoters = new ArrayList<>();

    private Map<ElectionId, Long> startTimesMs = new HashMap<>();
    private long nextRepeatTimeMs;
    private boolean hasNewElection;
    private int openRequestCount;

    /** No replica can win before the first unfencing of its broker, so an earlier reply would have to be repeated. */
    private boolean wasUnfenced;

    private boolean isSearching;

    /** {@code replicas} is a live view. */
    PositionReporter(
            ShardContext shard,
            ControllerChannel controller,
            Map<PartitionId, Replica> replicas,
            ShardLogs logs,
            int shardIndex,
            int shardCount) {
        this.logs = logs;
        this.shardIndex = shardIndex;
        this.shardCount = shardCount;
        this.shard = shard;
        this.controller = controller;
        this.replicas = replicas;
        this.reportTask = shard.getTicker().createTask(this::onTick);
    }

    /**
     * Called after each change of a replica. A quorum election delays clients, so its first reply waits for neither a
     * tick nor an earlier request. The replies to one image share a request.
     */
    void reportReplica(Replica replica) {
        ReplicaState state = replica.getState();
        if (!state.getInfo().recovering()) {
            return;
        }
        recoveringReplicas.add(replica);
        if (!state.getInfo().isInQuorumElection() || !state.wasInIsr()) {
            startReporting();
        } else if (startTimesMs.putIfAbsent(getElectionId(state), shard.getTimeMs()) == null) {
            if (newVoters.isEmpty()) {
                shard.getLoop().execute(this::reportNewVoters);
            }
            newVoters.add(replica);
            reportTask.activate();
        }
    }

    private void reportNewVoters() {
        List<Reply> replies = newVoters.stream()
                .filter(replica -> !replica.isClosed())
                .map(Replica::getState)
                .filter(PositionReporter::canReply)
                .map(replica -> createReply(replica, startTimesMs))
                .toList();
        newVoters.clear();
        // Otherwise the next tick would repeat these replies at once.
        boolean isRepetition = replies.size() == startTimesMs.size();
        if (!replies.isEmpty()) {
            sendParts(replies, 0, isRepetition);
        }
    }

    private void startReporting() {
        hasNewElection = true;
        reportTask.activate();
    }

    /** Every shard reports while any partition is in a log search, so the controller learns that it has no such log. */
    void startSearching() {
        isSearching = true;
        startReporting();
    }

    private boolean onTick() {
        boolean isRepeatDue = shard.getTimeMs() >= nextRepeatTimeMs;
        if (openRequestCount > 0 || !(isRepeatDue || hasNewElection) || !wasUnfenced) {
            return true;
        }
        hasNewElection = false;
        // The report of a log search must be complete.
        boolean isRepetition = isRepeatDue || isSearching;
        Map<ElectionId, Long> previousStartTimesMs = startTimesMs;
        if (isRepetition) {
            startTimesMs = new HashMap<>();
        }
        ClusterImage image = shard.getImage();
        isSearching = isSearching && image.hasLogSearch();
        List<Reply> replies = findRecoveringLogs(image)
                .filter(replica -> isRepetition || !previousStartTimesMs.containsKey(getElectionId(replica)))
                .map(replica -> createReply(replica, previousStartTimesMs))
                .toList();
        if (replies.isEmpty() && !isSearching) {
            return !isRepetition;
        }
        if (!isSearching) {
            sendParts(replies, 0, isRepetition);
            return true;
        }
        // The replies omit the logs of a failed directory, which the controller may not know to have failed.
        boolean isSearchComplete = !logs.hasDirectoryWithHealth(DirectoryHealth.FAILED);
        // One request, because another controller could get a later part.
        sendReport(
                replies,
                isSearchComplete
                        ? new Search(image.version(), shardIndex, shardCount, logs.listKnownBrokerIds())
                        : null,
                () -> scheduleRepetition(replies.size()));
        return true;
    }

    void onImageApplied() {
        BrokerInfo broker = shard.findBroker(shard.getBrokerId());
        wasUnfenced |= broker != null && !broker.fenced();
    }

    /** Sends each part after the response to the previous one. {@code sentCount} replies have been sent. */
    private void sendParts(List<Reply> replies, int sentCount, boolean isRepetition) {
        int endIndex = Math.min(replies.size(), sentCount + MAX_REPLIES_PER_REQUEST);
        sendReport(replies.subList(sentCount, endIndex), null, () -> {
            if (endIndex < replies.size()) {
                sendParts(replies, endIndex, isRepetition);
            } else if (isRepetition) {
                scheduleRepetition(replies.size());
            }
        });
    }

    private void sendReport(List<Reply> replies, @Nullable Search search, Runnable onSuccess) {
        openRequestCount++;
        var request = new ReportPositionsRequest(shard.getBrokerId(), shard.getBrokerEpoch(), replies, search);
        controller.send(request, REQUEST_TIMEOUT_MS, shard.getLoop(), response -> {
            openRequestCount--;
            if (response.error() == ControllerError.NONE) {
                onSuccess.run();
            } else {
                scheduleRepetition(0);
            }
        });
    }

    /** The interval starts with the response, so that a busy controller gets no repetition. */
    private void scheduleRepetition(int replyCount) {
        nextRepeatTimeMs = shard.getTimeMs() + Math.max(REPEAT_INTERVAL_MS, replyCount / MAX_REPEATED_REPLIES_PER_MS);
    }

    private Stream<ReplicaState> findRecoveringLogs(ClusterImage image) {
        recoveringReplicas.removeIf(
                replica -> replica.isClosed() || !replica.getInfo().recovering());
        uploadedEnds.retainReplicas(state -> recoveringReplicas.contains(replicas.get(state.getId())));
        return Stream.concat(
                        recoveringReplicas.stream().map(Replica::getState),
                        isSearching ? findUnusedLogs(image) : Stream.empty())
                .filter(PositionReporter::canReply);
    }

    private static boolean canReply(ReplicaState replica) {
        return replica.getInfo().recovering() && replica.getDirectory().getHealth() != DirectoryHealth.FAILED;
    }

    private static ElectionId getElectionId(ReplicaState replica) {
        return new ElectionId(replica.getId(), replica.getInfo().leaderEpoch());
    }

    private Stream<ReplicaState> findUnusedLogs(ClusterImage image) {
        return logs.listPartitions().stream()
                .distinct()
                .filter(partitionId -> !replicas.containsKey(partitionId))
                .<ReplicaState>mapMulti((partitionId, results) -> {
                    PartitionInfo info = image.findPartition(partitionId);
                    ReplicaState state = info != null && info.isSearchingLogs()
                            ? logs.findLog(
                                    Objects.requireNonNull(image.topics().get(partitionId.topicId())), partitionId)
                            : null;
                    if (state != null && !state.getLog().getEndPosition().equals(LogPosition.EMPTY)) {
                        results.accept(state);
                    }
                });
    }

    private Reply createReply(ReplicaState replica, Map<ElectionId, Long> previousStartTimesMs) {
        ElectionId electionId = getElectionId(replica);
        long startTimeMs = previousStartTimesMs.getOrDefault(electionId, shard.getTimeMs());
        startTimesMs.put(electionId, startTimeMs);
        boolean needsComparison = replica.getInfo().isSearchingLogs() || replica.hasMissedForcedElection();
        return new Reply(
                replica.getId(),
                replica.getInfo().leaderEpoch(),
                replica.getDirectory().getId(),
                replica.getLog().getEndPosition(),
                replica.getLog().getStartOffset(),
                !replica.isComplete(),
                listMissingRanges(replica.getLog()),
                replica.getDirectory().hasDiscardedFrame(),
                shard.getTimeMs() - startTimeMs,
                needsComparison ? listLastEpochMarkers(replica.getLog()) : null,
                replica.wasInIsr(),
                uploadedEnds.findUploadedEnd(replica, shard.getTimeMs() - startTimeMs));
    }

    private static List<EpochMarker> listLastEpochMarkers(PartitionLog log) {
        List<EpochMarker> markers =
                log.getEndOffset() == 0 ? List.of() : log.listEpochMarkers(new OffsetRange(0, log.getEndOffset()));
        return markers.subList(Math.max(0, markers.size() - MAX_MARKER_COUNT), markers.size());
    }

    private static List<OffsetRange> listMissingRanges(PartitionLog log) {
        List<OffsetRange> ranges = new ArrayList<>();
        for (OffsetRange range : UnreadableRanges.listRanges(log)) {
            ranges.add(
                    ranges.size() < MAX_MISSING_RANGE_COUNT
                            ? range
                            : new OffsetRange(ranges.removeLast().startOffset(), range.endOffset()));
        }
        return ranges;
    }
}
