package io.runflat.groups.log;

import io.runflat.common.PartitionId;
import io.runflat.groups.log.LogEntry.Expiration;
import io.runflat.groups.log.LogEntry.ExpiredOffset;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.OffsetCommit;
import io.runflat.groups.log.LogEntry.OffsetDeletion;
import io.runflat.groups.log.LogEntry.StaticMemberBinding;
import io.runflat.groups.log.LogEntry.StoredMember;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.model.MemberIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The committed state of one group. Only log replay changes it. */
public final class StoredGroup {
    private final NavigableMap<PartitionId, StoredOffset> offsets = new TreeMap<>();
    private Membership membership;

    StoredGroup(String groupId) {
        membership = createInitialMembership(groupId);
    }

    /** The membership of a group that no member has joined. */
    public static Membership createInitialMembership(String groupId) {
        return new Membership(groupId, 0, "", "", "", List.of(), 0);
    }

    public String getId() {
        return membership.groupId();
    }

    public Membership getMembership() {
        return membership;
    }

    public Collection<StoredOffset> getOffsets() {
        return Collections.unmodifiableCollection(offsets.values());
    }

    public boolean isUnused() {
        return offsets.isEmpty() && membership.members().isEmpty();
    }

    void setMembership(Membership membership) {
        this.membership = membership;
    }

    void bindStaticMember(StaticMemberBinding binding) {
        String leaderId = membership.leaderId();
        List<StoredMember> members = new ArrayList<>(membership.members());
        for (int index = 0; index < members.size(); index++) {
            StoredMember member = members.get(index);
            if (binding.instanceId().equals(member.identity().instanceId())) {
                MemberIdentity identity = new MemberIdentity(binding.memberId(), binding.instanceId());
                members.set(index, new StoredMember(identity, member.profile(), member.assignment()));
                if (leaderId.equals(member.identity().memberId())) {
                    leaderId = binding.memberId();
                }
            }
        }
        membership = new Membership(
                getId(),
                membership.generation(),
                membership.protocolType(),
                membership.protocolName(),
                leaderId,
                members,
                membership.timestampMs());
    }

    void commitOffsets(OffsetCommit commit) {
        commit.offsets().forEach(offset -> offsets.put(offset.partitionId(), offset));
    }

    void deleteOffsets(OffsetDeletion deletion) {
        deletion.partitions().forEach(offsets::remove);
    }

    void expireOffsets(Expiration expiration) {
        for (ExpiredOffset expired : expiration.offsets()) {
            StoredOffset current = offsets.get(expired.partitionId());
            if (current != null && current.commitTimestampMs() == expired.commitTimestampMs()) {
                offsets.remove(expired.partitionId());
            }
        }
    }
}
