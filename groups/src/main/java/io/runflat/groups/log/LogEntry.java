package io.runflat.groups.log;

import io.runflat.common.ClusterTime;
import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.Subscription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The value of one record in the offsets topic. These types and those of their components are the stored format. */
public sealed interface LogEntry {
    /** Changes nothing. Earlier releases wrote one for each offset fetch. */
    @WireTag(1)
    record ReadBarrier() implements LogEntry {}

    /** See {@link io.runflat.coordinator.Entry.SnapshotChunk}. */
    @WireTag(2)
    record SnapshotChunk(long snapshotOffset, int index, boolean last, List<GroupChange> changes) implements LogEntry {}

    /** See {@link io.runflat.coordinator.Entry.Change}. */
    @WireTag(3)
    record Change(int leaderEpoch, GroupChange change) implements LogEntry {}

    /** An entry that {@link GroupStore} applies. */
    sealed interface GroupChange {}

    /** A change of one {@link StoredGroup}. */
    sealed interface GroupScoped {
        String groupId();
    }

    /**
     * A completed generation, either stable or without members.
     *
     * @param timestampMs no earlier than the last time at which the group became empty or gave up a topic
     * @param generationStartMs unused; only release 0.3.0 sets it
     */
    @WireTag(1)
    record Membership(
            String groupId,
            int generation,
            String protocolType,
            String protocolName,
            String leaderId,
            List<StoredMember> members,
            long timestampMs,
            @Nullable Long generationStartMs)
            implements GroupChange, GroupScoped {
        /** The largest batch that replication carries for clients. */
        public static final int MAX_BYTES = 64 << 20;

        /** The group has never become empty or given up a topic. */
        public static final long NO_TIMESTAMP = 0;

        /** Replaces a timestamp that is not on the timeline of {@code timeMs} with that time. */
        public static long restartTimestamp(long timestampMs, long timeMs) {
            return timestampMs == NO_TIMESTAMP || ClusterTime.isSameTimeline(timestampMs, timeMs)
                    ? timestampMs
                    : timeMs;
        }

        /** See {@link #restartTimestamp}. */
        public Membership restartRetention(long timeMs) {
            return new Membership(
                    groupId,
                    generation,
                    protocolType,
                    protocolName,
                    leaderId,
                    members,
                    restartTimestamp(timestampMs, timeMs),
                    generationStartMs);
        }
    }

    /** Gives the stored member with {@code instanceId}, if there is one, a new member ID. */
    @WireTag(2)
    record StaticMemberBinding(String groupId, String instanceId, String memberId)
            implements GroupChange, GroupScoped {}

    @WireTag(3)
    record OffsetCommit(String groupId, List<StoredOffset> offsets) implements GroupChange, GroupScoped {}

    @WireTag(4)
    record OffsetDeletion(String groupId, List<PartitionId> partitions) implements GroupChange, GroupScoped {}

    /**
     * Deletes each offset unless it was committed again in the meantime, and then the group if it has neither offsets
     * nor members.
     */
    @WireTag(5)
    record Expiration(String groupId, List<ExpiredOffset> offsets) implements GroupChange, GroupScoped {}

    @WireTag(6)
    record GroupDeletion(String groupId) implements GroupChange, GroupScoped {}

    /**
     * Replaces the group's times that are not on the timeline of {@code timeMs}, and so imply no age, with that time.
     * Written only with a {@link ClusterTime}, which a cluster with release 0.3.0 does not have.
     */
    @WireTag(45)
    record RetentionRestart(String groupId, long timeMs) implements GroupChange, GroupScoped {}

    /**
     * Removes and then replaces members of the consumer group protocol, by member ID and by instance ID. It replaces a
     * {@link Membership}, and the next one replaces all of these members. Since cluster version 4.
     *
     * @param epoch the highest epoch that a member has had
     * @param timestampMs see {@link Membership}
     */
    @WireTag(7)
    record ConsumerUpdate(
            String groupId, int epoch, long timestampMs, List<String> removedMemberIds, List<Subscribers> subscribers)
            implements GroupChange, GroupScoped {}

    /**
     * Changes a transactional ID whose current producer ID and number are the given ones. This and the next four are
     * written since cluster version 4.
     *
     * @param number {@link #NO_NUMBER} for an ID that does not exist
     * @param timeMs a write time of the {@link ClusterTime}
     * @param base null in a snapshot, and before release 0.5.0
     */
    @WireTag(8)
    record TransactionUpdate(
            String transactionalId,
            long producerId,
            long number,
            long timeMs,
            TransactionChange change,
            @Nullable BaseState base)
            implements GroupChange {
        public static final long NO_NUMBER = 0;
    }

    /**
     * The state from which the writer derived a {@link TransactionUpdate}. A replay that has skipped a lost range
     * continues from it. See the accessors of {@link StoredProducer}.
     *
     * @param offset that of the last change that the writer had applied
     * @param firstUndeliveredNumber all participants have the decisions with lower numbers
     * @param participants empty unless the update ends their transaction
     */
    record BaseState(
            long offset,
            short epoch,
            int originLeaderEpoch,
            int timeoutMs,
            boolean hasEndedInEpoch,
            long firstUndeliveredNumber,
            List<PartitionId> participants) {}

    /**
     * The coordinator of {@code leaderEpoch} has skipped changes, so it and its successors retire the producer IDs of
     * earlier leader epochs. Since cluster version 5.
     */
    @WireTag(13)
    record ProducersInvalidated(int leaderEpoch) implements GroupChange {}

    /** Offsets that take effect if {@code transaction} commits. Ignored after its decision. */
    @WireTag(9)
    record PendingOffsets(String groupId, PendingOffsetStore.Transaction transaction, List<StoredOffset> offsets)
            implements GroupChange {}

    /**
     * For how long coordinators have received no request from each of these stored members. A duration of 0 clears it.
     * Since cluster version 4.
     */
    @WireTag(46)
    record MemberSilence(String groupId, List<SilentMember> members) implements GroupChange, GroupScoped {}

    record SilentMember(String memberId, int durationMs) {}

    /** Ends {@code transaction} for all groups, and discards the producer's earlier pending offsets. */
    @WireTag(10)
    record OffsetsDecided(PendingOffsetStore.Transaction transaction, boolean isCommit) implements GroupChange {}

    /** Discards the pending offsets of a transaction for which no decision will arrive. */
    @WireTag(11)
    record OffsetsOrphaned(PendingOffsetStore.Transaction transaction) implements GroupChange {}

    /** Removes the last decided number of each producer that has had no decision since the previous such entry. */
    @WireTag(12)
    record DecidedNumbersAged() implements GroupChange {}

    record Subscribers(Subscription subscription, List<ConsumerMember> members) {}

    record StoredMember(MemberIdentity identity, MemberProfile profile, byte[] assignment) {}

    /** A negative {@code retentionMs} stands for the broker's setting. */
    record StoredOffset(PartitionId partitionId, CommittedOffset value, long commitTimestampMs, long retentionMs) {}

    record ExpiredOffset(PartitionId partitionId, long commitTimestampMs) {}
}
