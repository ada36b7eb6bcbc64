package io.runflat.groups.membership;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.GroupProtocol;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The members of one group in join order, indexed by member ID and instance ID. They share at least one protocol. */
final class Members {
    private final Map<String, Member> membersById = new LinkedHashMap<>();
    private final Map<String, Member> membersByInstanceId = new HashMap<>();
    private final Map<String, Integer> supporterCounts = new HashMap<>();

    Collection<Member> getAll() {
        return Collections.unmodifiableCollection(membersById.values());
    }

    /** Returns a copy, so the caller may remove members while it iterates. */
    List<Member> findMatching(Predicate<Member> predicate) {
        return membersById.values().stream().filter(predicate).toList();
    }

    boolean isEmpty() {
        return membersById.isEmpty();
    }

    @Nullable
    Member findById(String memberId) {
        return membersById.get(memberId);
    }

    @Nullable
    Member findByInstanceId(@Nullable String instanceId) {
        return instanceId == null ? null : membersByInstanceId.get(instanceId);
    }

    /** Returns null unless the member ID exists and the instance ID, if there is one, belongs to it. */
    @Nullable
    Member findByIdentity(MemberIdentity identity) {
        Member member = findById(identity.memberId());
        String instanceId = identity.instanceId();
        return member != null && (instanceId == null || instanceId.equals(member.getInstanceId())) ? member : null;
    }

    /** Returns why {@link #findByIdentity} found no member. */
    CoordinatorError getIdentityError(MemberIdentity identity) {
        return identity.getMismatchError(findByInstanceId(identity.instanceId()) != null);
    }

    void addMember(Member member) {
        membersById.put(member.getId(), member);
        if (member.getInstanceId() != null) {
            membersByInstanceId.put(member.getInstanceId(), member);
        }
        countSupport(member, 1);
    }

    /** Fails the member's pending requests with {@code error}. */
    void removeMember(Member member, CoordinatorError error) {
        membersById.remove(member.getId());
        if (member.getInstanceId() != null) {
            membersByInstanceId.remove(member.getInstanceId());
        }
        countSupport(member, -1);
        member.close(error);
    }

    void updateProfile(Member member, MemberProfile profile) {
        countSupport(member, -1);
        member.setProfile(profile);
        countSupport(member, 1);
    }

    int getMaxRebalanceTimeoutMs() {
        return membersById.values().stream()
                .mapToInt(member -> member.getProfile().rebalanceTimeoutMs())
                .max()
                .orElse(0);
    }

    boolean sharesProtocol(List<GroupProtocol> protocols) {
        return protocols.stream().map(GroupProtocol::name).anyMatch(this::isSupportedByAll);
    }

    /** Each member votes for its preferred shared protocol. In a tie, {@code currentName} or the earliest vote wins. */
    String selectProtocol(String currentName) {
        Map<String, Integer> voteCounts = new LinkedHashMap<>();
        voteCounts.put(currentName, 0);
        for (Member member : membersById.values()) {
            String vote = member.getProtocolNames().stream()
                    .filter(this::isSupportedByAll)
                    .findFirst()
                    .orElseThrow();
            voteCounts.merge(vote, 1, Integer::sum);
        }
        return Collections.max(voteCounts.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    private boolean isSupportedByAll(String protocolName) {
        return supporterCounts.getOrDefault(protocolName, 0) == membersById.size();
    }

    private void countSupport(Member member, int delta) {
        for (String name : member.getProtocolNames()) {
            supporterCounts.merge(name, delta, (count, _) -> count + delta == 0 ? null : count + delta);
        }
    }
}
