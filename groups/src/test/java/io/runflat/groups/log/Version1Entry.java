package io.runflat.groups.log;

import io.runflat.common.WireTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link LogEntry} and its components as releases 0.1.0 and 0.2.0 declare them. These declarations never change. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Version1Entry {
    @WireTag(1)
    record ReadBarrier() implements Version1Entry {}

    @WireTag(2)
    record SnapshotChunk(long snapshotOffset, int index, boolean last, List<GroupChange> changes)
            implements Version1Entry {}

    @WireTag(3)
    record Change(int leaderEpoch, GroupChange change) implements Version1Entry {}

    sealed interface GroupChange {}

    @WireTag(1)
    record Membership(
            String groupId,
            int generation,
            String protocolType,
            String protocolName,
            String leaderId,
            List<StoredMember> members,
            long timestampMs)
            implements GroupChange {}

    @WireTag(2)
    record StaticMemberBinding(String groupId, String instanceId, String memberId) implements GroupChange {}

    @WireTag(3)
    record OffsetCommit(String groupId, List<StoredOffset> offsets) implements GroupChange {}

    @WireTag(4)
    record OffsetDeletion(String groupId, List<PartitionId> partitions) implements GroupChange {}

    @WireTag(5)
    record Expiration(String groupId, List<ExpiredOffset> offsets) implements GroupChange {}

    @WireTag(6)
    record GroupDeletion(String groupId) implements GroupChange {}

    record StoredMember(MemberIdentity identity, MemberProfile profile, byte[] assignment) {}

    record MemberIdentity(String memberId, @Nullable String instanceId) {}

    record MemberProfile(
            String clientId,
            String clientHost,
            int sessionTimeoutMs,
            int rebalanceTimeoutMs,
            List<GroupProtocol> protocols) {}

    record GroupProtocol(String name, byte[] metadata) {}

    record StoredOffset(PartitionId partitionId, CommittedOffset value, long commitTimestampMs, long retentionMs) {}

    record CommittedOffset(long offset, int leaderEpoch, String metadata) {}

    record ExpiredOffset(PartitionId partitionId, long commitTimestampMs) {}

    record PartitionId(TopicId topicId, int index) {}

    record TopicId(long high, long low) {}

    /** The only record of a batch. {@code key} is the format version, and {@code value} the entry. */
    record BatchRecord(
            byte attributes, long timestampDelta, int offsetDelta, byte[] key, byte[] value, int headerCount) {}
}
