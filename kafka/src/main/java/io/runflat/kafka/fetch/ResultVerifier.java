package io.runflat.kafka.fetch;

import io.runflat.common.Clock;
import io.runflat.common.CodeProbes;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The last step of a Fetch, which checks its results against the replicas as they are after the wait. It discards
 * records that may no longer be served. A result that reaches the end of a leader's log waits for evidence of that
 * leadership from after the request's arrival, since a lease does not delay an election. A follower gets that evidence
 * from its leader, or with its next lease.
 *
 * <p>Each round visits the shards in turn, and owns the session like the {@link FetchOperation} that it ends.
 */
final class ResultVerifier {
    /** After this long, a response goes out with an unknown high watermark for its unconfirmed partitions. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * Replaces that timeout while only idle partitions delay the records of others. It covers a round trip to the
     * followers.
     */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MIN_RETRY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final FetchSession session;
    private final List<ShardReader> readers;
    private final List<List<FetchSessionPartition>> partitionsByShard = new ArrayList<>();
    private final boolean hasRecords;
    private final Clock clock;
    private final long arrivalNanos;
    private final long startNanos;
    private final Runnable onVerified;
    private boolean isLastRound;
    private boolean hasUnconfirmedResult;

    /** Whether an unconfirmed result has records, or a fetch offset above the log end. */
    private boolean hasUnconfirmedActiveResult;

    ResultVerifier(
            FetchSession session,
            Collection<FetchSessionPartition> partitions,
            boolean hasRecords,
            Clock clock,
            long arrivalNanos,
            Runnable onVerified) {
        this.session = session;
        this.readers = session.getReaders();
        this.hasRecords = hasRecords;
        this.clock = clock;
        this.arrivalNanos = arrivalNanos;
        this.startNanos = clock.getMonotonicNanos();
        this.onVerified = onVerified;
        readers.forEach(_ -> partitionsByShard.add(new ArrayList<>()));
        for (FetchSessionPartition partition : partitions) {
            if (partition.getPartitionId() != null && !partition.hasFailed()) {
                partitionsByShard
                        .get(partition.getPartitionId().getShardIndex(readers.size()))
                        .add(partition);
            }
        }
    }

    /** Called on the loop of {@code shardIndex}. */
    void startRound(int shardIndex) {
        long timeoutNanos = areRecordsDelayedByIdlePartitions() ? IDLE_TIMEOUT_NANOS : TIMEOUT_NANOS;
        isLastRound = session.isClosed() || clock.getMonotonicNanos() - startNanos >= timeoutNanos;
        hasUnconfirmedResult = false;
        hasUnconfirmedActiveResult = false;
        verifySlice(shardIndex, readers.size(), 0);
    }

    /** Refers to the previous round. A ready shard may have records for the next request. */
    private boolean areRecordsDelayedByIdlePartitions() {
        return hasUnconfirmedResult && !hasUnconfirmedActiveResult && (hasRecords || isAnyShardReady());
    }

    private boolean isAnyShardReady() {
        return readers.stream().anyMatch(ShardReader::isReady);
    }

    /** Runs on the loop of {@code shardIndex}, which is the first of the round's {@code remainingCount} shards. */
    private void verifySlice(int shardIndex, int remainingCount, int startIndex) {
        ShardReader reader = readers.get(shardIndex);
        Shard shard = reader.getShard();
        List<FetchSessionPartition> partitions = partitionsByShard.get(shardIndex);
        int endIndex = Math.min(partitions.size(), startIndex + ShardReader.SLICE_PARTITION_COUNT);
        for (FetchSessionPartition partition : partitions.subList(startIndex, endIndex)) {
            partition.openResult(session.getVisitedPartitions());
            if (!partition.hasFailed()) {
                verifyResult(partition, shard.findPartition(Objects.requireNonNull(partition.getPartitionId())));
            }
        }
        if (endIndex < partitions.size()) {
            reader.getFlow().execute(() -> verifySlice(shardIndex, remainingCount, endIndex));
            return;
        }
        for (int step = 1; step < remainingCount; step++) {
            int nextIndex = (shardIndex + step) % readers.size();
            int count = remainingCount - step;
            if (!partitionsByShard.get(nextIndex).isEmpty()) {
                readers.get(nextIndex).getFlow().execute(() -> verifySlice(nextIndex, count, 0));
                return;
            }
        }
        if (hasUnconfirmedResult) {
            long delayNanos =
                    Math.clamp((clock.getMonotonicNanos() - startNanos) / 4, MIN_RETRY_NANOS, MAX_RETRY_NANOS);
            shard.getLoop().scheduleNanos(delayNanos, session::resumeVerification);
            session.parkVerification(() -> reader.getFlow().execute(() -> startRound(shardIndex)));
        } else {
            onVerified.run();
        }
    }

    private void verifyResult(FetchSessionPartition partition, @Nullable Partition replica) {
        if (replica == null) {
            partition.discardRecords();
            partition.setError(Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        Errors error = Partitions.checkLeader(replica, partition.getPosition().currentLeaderEpoch());
        boolean readsAsFollower = error == Errors.NOT_LEADER_OR_FOLLOWER
                && replica.canServeFollowerReads(session.getRackRouter().getClientRack());
        if (error != Errors.NONE && !readsAsFollower) {
            // This replica would not learn of a deletion.
            partition.discardRecords();
            if (!replica.isLeadershipExpected()) {
                partition.setError(error);
            }
        } else if (partition.getPosition().fetchOffset() < replica.getLogStartOffset()) {
            // A high watermark below the log start is outdated.
            if (partition.hasRecords() || partition.hasReachedHighWatermark()) {
                partition.discardRecords();
            }
        } else if (partition.hasReachedHighWatermark()) {
            if (readsAsFollower) {
                confirmFollowerLogEnd(partition, replica);
            } else {
                confirmLogEnd(partition, replica);
            }
        }
    }

    /** A high watermark that has passed the result is a lower bound, which needs no confirmation. */
    private void confirmFollowerLogEnd(FetchSessionPartition partition, Partition follower) {
        if (follower.getHighWatermark() > partition.getReadOffset() || follower.isFollowerCurrentAt(arrivalNanos)) {
            partition.setOffsets(follower.getHighWatermark(), follower.getLogStartOffset());
        } else {
            deferResult(partition, follower);
        }
    }

    private void confirmLogEnd(FetchSessionPartition partition, Partition leader) {
        if (!leader.isEpochMarkerCommitted()) {
            partition.markUnverified();
        } else if (leader.confirmLeadershipAfter(arrivalNanos)) {
            partition.setOffsets(leader.getHighWatermark(), leader.getCommittedLogStartOffset());
            if (partition.getReadOffset() > leader.getLogEndOffset()) {
                partition.setError(Errors.OFFSET_OUT_OF_RANGE);
            }
        } else {
            deferResult(partition, leader);
        }
    }

    private void deferResult(FetchSessionPartition partition, Partition replica) {
        if (isLastRound) {
            CodeProbes.recordHit("kafka.fetch_end_unconfirmed");
            partition.markUnverified();
        } else {
            hasUnconfirmedResult = true;
            hasUnconfirmedActiveResult |=
                    partition.hasRecords() || partition.getReadOffset() > replica.getLogEndOffset();
        }
    }
}
