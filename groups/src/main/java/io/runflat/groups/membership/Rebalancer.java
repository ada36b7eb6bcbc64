package io.runflat.groups.membership;

import io.runflat.common.CodeProbes;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.StoredMember;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberDescription;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.SyncResult;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state transitions of one group, which {@link Group} drives with validated requests.
 *
 * <pre>
 * EMPTY -> PREPARING_REBALANCE -> COMPLETING_REBALANCE -> STABLE
 *   ^          |   ^                      |                 |
 *   +----------+   +----------------------+-----------------+
 * </pre>
 *
 * <p>A generation is written when it has its assignment or no members. No member sees an assignment before it is
 * committed, so a new coordinator that continues from the stored generation cannot contradict one.
 */
final class Rebalancer {
    private static final Logger LOG = LoggerFactory.getLogger(Rebalancer.class);
    private static final long WRITE_RETRY_DELAY_MS = 1_000;

    private final String groupId;
    private final GroupContext context;
    private final Runnable onUnused;
    private final Members members = new Members();
    private final PendingMemberIds pendingIds;
    private final GroupMemory.Reservation memory;

    /** Ends the current phase: the initial delay, the joins, the syncs, or the wait to write an empty group again. */
    private final Timeout phaseTimeout;

    private GroupState state;
    private int generation;
    private String protocolType;
    private String protocolName;
    private String leaderId;
    private boolean inInitialDelay;
    private boolean joinedDuringDelay;
    private boolean assignmentReceived;
    private boolean emptyStateCommitted = true;

    /** The estimated heap that the last written membership takes in the store. */
    private long writtenBytes;

    /** The last membership whose write has started. */
    private Membership lastMembership;

    /** Continues from {@code stored}, with a whole session for each member until {@link Member#resumeSession}. */
    Rebalancer(Membership stored, GroupContext context, Runnable onUnused) {
        this.groupId = stored.groupId();
        this.context = context;
        this.onUnused = onUnused;
        this.pendingIds = new PendingMemberIds(context, this::advanceState);
        this.phaseTimeout = new Timeout(context.loop());
        this.state = stored.members().isEmpty() ? GroupState.EMPTY : GroupState.STABLE;
        this.generation = stored.generation();
        this.protocolType = stored.protocolType();
        this.protocolName = stored.protocolName();
        this.leaderId = stored.leaderId();
        this.lastMembership = stored;
        this.writtenBytes = HeapEstimates.estimateMembership(stored);
        this.memory = context.memory().reserveBytes(estimateHeapBytes());
        for (StoredMember member : stored.members()) {
            addMember(member.identity(), member.profile()).setAssignment(member.assignment());
        }
    }

    Members getMembers() {
        return members;
    }

    PendingMemberIds getPendingIds() {
        return pendingIds;
    }

    GroupState getState() {
        return state;
    }

    int getGeneration() {
        return generation;
    }

    String getProtocolType() {
        return protocolType;
    }

    String getProtocolName() {
        return protocolName;
    }

    String getLeaderId() {
        return leaderId;
    }

    /** See {@link Membership#timestampMs}. */
    long getRetentionStartMs() {
        return lastMembership.timestampMs();
    }

    /** See {@link Membership#restartRetention}. */
    void restartRetention(long timeMs) {
        lastMembership = lastMembership.restartRetention(timeMs);
    }

    boolean isCurrent(GroupState expectedState, int expectedGeneration) {
        return state == expectedState && generation == expectedGeneration;
    }

    /** Adds a member that has no assignment, which starts a rebalance. */
    Member addNewMember(MemberIdentity identity, MemberProfile profile, String memberProtocolType) {
        Member member = addMember(identity, profile);
        protocolType = memberProtocolType;
        memory.setBytes(estimateHeapBytes());
        joinedDuringDelay = true;
        prepareRebalance("member " + identity.memberId() + " joined");
        return member;
    }

    /** Fences {@code previous}. Its successor inherits its assignment and leadership. */
    Member replaceMember(Member previous, MemberIdentity identity, MemberProfile profile) {
        members.removeMember(previous, CoordinatorError.FENCED_INSTANCE_ID);
        Member member = addMember(identity, profile);
        member.setAssignment(previous.getAssignment());
        if (leaderId.equals(previous.getId())) {
            leaderId = member.getId();
        }
        return member;
    }

    void removeMembers(List<Member> removed, String reason) {
        for (Member member : removed) {
            members.removeMember(member, CoordinatorError.UNKNOWN_MEMBER_ID);
            prepareRebalance("member " + member.getId() + " " + reason);
        }
        advanceState();
    }

    /** Starts the join phase unless it is in progress. */
    void prepareRebalance(String reason) {
        if (state == GroupState.PREPARING_REBALANCE) {
            return;
        }
        LOG.info("Group {} starts a rebalance after generation {}: {}", groupId, generation, reason);
        failSyncs(CoordinatorError.REBALANCE_IN_PROGRESS);
        inInitialDelay = state == GroupState.EMPTY;
        state = GroupState.PREPARING_REBALANCE;
        int rebalanceTimeoutMs = members.getMaxRebalanceTimeoutMs();
        if (inInitialDelay) {
            scheduleInitialDelay(rebalanceTimeoutMs);
        } else {
            phaseTimeout.scheduleTask(rebalanceTimeoutMs, this::completeJoinPhase);
        }
    }

    /** Completes the join phase if every member has joined, and reports an unused group. */
    void advanceState() {
        if (!pendingIds.isEmpty()) {
            return;
        }
        if (state == GroupState.EMPTY && emptyStateCommitted) {
            onUnused.run();
        } else if (state == GroupState.PREPARING_REBALANCE
                && !inInitialDelay
                && members.getAll().stream().allMatch(Member::isAwaitingJoin)) {
            completeJoinPhase();
        }
    }

    /** Writes the leader's assignment, and answers the waiting members once it is committed. */
    void acceptAssignment(Map<String, byte[]> assignments) {
        if (assignmentReceived) {
            return;
        }
        assignmentReceived = true;
        members.getAll()
                .forEach(member -> member.setAssignment(assignments.getOrDefault(member.getId(), Member.NO_BYTES)));
        int assignedGeneration = generation;
        writeMembership(error -> {
            if (!isCurrent(GroupState.COMPLETING_REBALANCE, assignedGeneration)) {
                CodeProbes.recordHit("groups.assignment_superseded");
            } else if (error == CoordinatorError.NONE) {
                state = GroupState.STABLE;
                LOG.info(
                        "Group {} is stable in generation {} with {} members",
                        groupId,
                        generation,
                        members.getAll().size());
                members.getAll().forEach(member -> member.completeSync(createSyncResult(member)));
            } else {
                CodeProbes.recordHit("groups.assignment_write_failed");
                failSyncs(error);
                if (error == CoordinatorError.MESSAGE_TOO_LARGE) {
                    members.getAll().forEach(member -> member.setAssignment(Member.NO_BYTES));
                }
                prepareRebalance("writing the assignment failed with " + error);
            }
        });
    }

    Membership createMembership(long timestampMs) {
        List<StoredMember> stored =
                members.getAll().stream().map(Member::toStoredMember).toList();
        return new Membership(groupId, generation, protocolType, protocolName, leaderId, stored, timestampMs, null);
    }

    void writeMembership(Consumer<CoordinatorError> callback) {
        boolean keepsTopics =
                !members.isEmpty() && Subscriptions.includesTopicsOf(members.getAll(), protocolName, lastMembership);
        Membership membership = createMembership(
                keepsTopics ? lastMembership.timestampMs() : context.clock().estimateWriteTimeMs());
        long heapBytes = HeapEstimates.estimateMembership(membership);
        if (!members.isEmpty() && !context.memory().admitGrowth(heapBytes - writtenBytes, false)) {
            context.loop().execute(() -> callback.accept(CoordinatorError.MESSAGE_TOO_LARGE));
            return;
        }
        lastMembership = membership;
        GroupMemory.Reservation growth = context.memory().reserveBytes(Math.max(heapBytes - writtenBytes, 0));
        context.writer().writeChange(membership, Membership.MAX_BYTES, error -> {
            growth.releaseBytes();
            if (error == CoordinatorError.NONE) {
                writtenBytes = heapBytes;
            }
            callback.accept(error);
        });
    }

    /** Gives the member list to {@code member} only if its ID is {@code reportedLeaderId}. */
    JoinResult createJoinResult(Member member, String reportedLeaderId, boolean skipAssignment) {
        List<MemberDescription> listed = !member.getId().equals(reportedLeaderId)
                ? List.of()
                : members.getAll().stream()
                        .map(other -> other.createDescription(other.getMetadata(protocolName), Member.NO_BYTES))
                        .toList();
        return new JoinResult(
                CoordinatorError.NONE,
                member.getId(),
                generation,
                protocolType,
                protocolName,
                reportedLeaderId,
                listed,
                skipAssignment);
    }

    SyncResult createSyncResult(Member member) {
        return new SyncResult(CoordinatorError.NONE, protocolType, protocolName, member.getAssignment());
    }

    /** Fails the pending requests. Writes that complete later have no effect on this instance. */
    void close() {
        state = GroupState.DEAD;
        phaseTimeout.cancelTask();
        pendingIds.removeAll();
        memory.releaseBytes();
        members.findMatching(_ -> true)
                .forEach(member -> members.removeMember(member, CoordinatorError.NOT_COORDINATOR));
    }

    /** Excludes the members. The collections and timers of a group take about as much as one member. */
    private long estimateHeapBytes() {
        return HeapEstimates.MEMBER_BYTES
                + HeapEstimates.estimateText(groupId)
                + HeapEstimates.estimateText(protocolType);
    }

    private Member addMember(MemberIdentity identity, MemberProfile profile) {
        Member member = new Member(
                identity, profile, context, expired -> removeMembers(List.of(expired), "exceeded its session timeout"));
        members.addMember(member);
        return member;
    }

    /** Waits for more members until one delay passes without a join, or {@code remainingMs} is used up. */
    private void scheduleInitialDelay(int remainingMs) {
        int delayMs = Math.min(context.config().initialRebalanceDelayMs(), remainingMs);
        joinedDuringDelay = false;
        phaseTimeout.scheduleTask(delayMs, () -> {
            if (joinedDuringDelay && remainingMs > delayMs) {
                scheduleInitialDelay(remainingMs - delayMs);
            } else {
                completeJoinPhase();
            }
        });
    }

    /** Static members that did not join stay in the group until their sessions expire. */
    private void completeJoinPhase() {
        inInitialDelay = false;
        for (Member member :
                members.findMatching(member -> !member.isAwaitingJoin() && member.getInstanceId() == null)) {
            LOG.info("Group {} removes member {}, which exceeded the rebalance timeout", groupId, member.getId());
            members.removeMember(member, CoordinatorError.UNKNOWN_MEMBER_ID);
        }
        List<Member> joined = members.findMatching(Member::isAwaitingJoin);
        if (members.isEmpty()) {
            startEmptyGeneration();
        } else if (joined.isEmpty()) {
            // The next join or expiration continues the rebalance; the minimum delay avoids a busy loop.
            phaseTimeout.scheduleTask(Math.max(members.getMaxRebalanceTimeoutMs(), 1_000), this::completeJoinPhase);
        } else {
            startGeneration(joined);
        }
    }

    private void startGeneration(List<Member> joined) {
        generation++;
        state = GroupState.COMPLETING_REBALANCE;
        assignmentReceived = false;
        protocolName = members.selectProtocol(protocolName);
        if (joined.stream().noneMatch(member -> member.getId().equals(leaderId))) {
            leaderId = joined.getFirst().getId();
        }
        members.getAll().forEach(member -> member.setSyncExpected(true));
        joined.forEach(member -> member.completeJoin(createJoinResult(member, leaderId, false)));
        phaseTimeout.scheduleTask(
                members.getMaxRebalanceTimeoutMs(),
                () -> removeMembers(
                        members.findMatching(Member::isSyncExpected), "did not sync within the rebalance timeout"));
    }

    private void startEmptyGeneration() {
        generation++;
        state = GroupState.EMPTY;
        protocolName = "";
        leaderId = "";
        emptyStateCommitted = false;
        phaseTimeout.cancelTask();
        LOG.info("Group {} is empty in generation {}", groupId, generation);
        writeEmptyState();
    }

    /** Retries until the write is committed; otherwise the next coordinator would restore the departed members. */
    private void writeEmptyState() {
        int emptyGeneration = generation;
        writeMembership(error -> {
            if (!isCurrent(GroupState.EMPTY, emptyGeneration)) {
                return;
            }
            if (error == CoordinatorError.NONE) {
                emptyStateCommitted = true;
                advanceState();
            } else {
                phaseTimeout.scheduleTask(WRITE_RETRY_DELAY_MS, this::writeEmptyState);
            }
        });
    }

    private void failSyncs(CoordinatorError error) {
        members.getAll().forEach(member -> member.completeSync(SyncResult.createFailure(error)));
    }
}
