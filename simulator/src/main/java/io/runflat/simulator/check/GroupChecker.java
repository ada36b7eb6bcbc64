package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;

/** Checks what the members of one group observe: assignments, the fencing of old generations, and offsets. */
public final class GroupChecker {
    public static final long NO_OFFSET = -1;

    /** One OffsetCommit request. Its offset is its index among the group's commits. */
    private static final class Commit {
        private final int generation;
        private final int newestGenerationAtSend;

        /** The commits that had been acknowledged when this one was sent. */
        private final int acknowledgmentCountAtSend;

        private int acknowledgmentIndex = Integer.MAX_VALUE;
        private boolean fenced;

        Commit(int generation, int newestGenerationAtSend, int acknowledgmentCountAtSend) {
            this.generation = generation;
            this.newestGenerationAtSend = newestGenerationAtSend;
            this.acknowledgmentCountAtSend = acknowledgmentCountAtSend;
        }
    }

    private final String groupId;
    private final List<Commit> commits = new ArrayList<>();
    private final List<Integer> assignmentGenerations = new ArrayList<>();
    private final Map<Integer, Integer> assignmentIdsByGeneration = new HashMap<>();
    private int newestGeneration;
    private int acknowledgmentCount;

    /** The commits with a lower acknowledgment index were overwritten by an acknowledged commit. */
    private int overwrittenCount;

    public GroupChecker(String groupId) {
        this.groupId = groupId;
    }

    /** Returns the ID of a new assignment that a group leader computes in {@code generation}. */
    public int createAssignment(int generation) {
        assignmentGenerations.add(generation);
        return assignmentGenerations.size() - 1;
    }

    /** Called when a member of {@code generation} receives its part of an assignment. */
    public void recordAssignment(int generation, int assignmentId) {
        checkPromise(
                assignmentGenerations.get(assignmentId) == generation,
                "Groups: generation %d of %s got an assignment of generation %d",
                generation,
                groupId,
                assignmentGenerations.get(assignmentId));
        // Until a group has offsets, it expires when it is empty, and its generations start again.
        if (acknowledgmentCount > 0) {
            checkPromise(
                    assignmentIdsByGeneration.computeIfAbsent(generation, _ -> assignmentId) == assignmentId,
                    "Groups: generation %d of %s has two assignments",
                    generation,
                    groupId);
            newestGeneration = Math.max(newestGeneration, generation);
        }
    }

    /** Returns the offset to commit. */
    public int startCommit(int generation) {
        commits.add(new Commit(generation, newestGeneration, acknowledgmentCount));
        return commits.size() - 1;
    }

    public void recordCommitResult(int offset, Errors error) {
        Commit commit = commits.get(offset);
        commit.fenced = error == Errors.ILLEGAL_GENERATION
                || error == Errors.UNKNOWN_MEMBER_ID
                || error == Errors.FENCED_INSTANCE_ID;
        if (error == Errors.NONE) {
            checkPromise(
                    commit.generation >= commit.newestGenerationAtSend,
                    "Groups: %s accepted a commit of generation %d after generation %d had its assignment",
                    groupId,
                    commit.generation,
                    commit.newestGenerationAtSend);
            commit.acknowledgmentIndex = acknowledgmentCount++;
            overwrittenCount = Math.max(overwrittenCount, commit.acknowledgmentCountAtSend);
        }
    }

    /** Called when OffsetFetch is sent. A commit without a success response may take effect at any later time. */
    public FetchCheck startFetch() {
        boolean hasOffset = acknowledgmentCount > 0;
        int minAcknowledgmentIndex = overwrittenCount;
        return offsets -> {
            long offset = offsets.getFirst();
            checkPromise(
                    offsets.stream().allMatch(other -> other == offset),
                    "P1: %s has a partial commit: %s",
                    groupId,
                    offsets);
            Commit commit = offset == NO_OFFSET ? null : commits.get((int) offset);
            checkPromise(
                    commit == null ? !hasOffset : commit.acknowledgmentIndex >= minAcknowledgmentIndex,
                    "P1: %s has offset %d after a later commit was acknowledged",
                    groupId,
                    offset);
            checkPromise(commit == null || !commit.fenced, "Groups: %s stored the fenced commit %d", groupId, offset);
        };
    }

    public interface FetchCheck {
        /** {@code offsets} has one element for each partition that all commits name. */
        void checkOffsets(List<Long> offsets);
    }
}
