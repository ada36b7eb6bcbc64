package io.runflat.common;

import io.runflat.common.StepHistory.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The time for decisions that delete data: a vote among the wall clocks of this node and the nodes that it talks to. A
 * write is stamped with an upper bound of the time, and expires by a lower bound, so an age is never overestimated
 * unless a majority of the clocks is wrong. Thread-safe.
 */
public final class ClusterClock {
    /** The write time of data that was written at an unknown time in the past. It never expires. */
    public static final long UNKNOWN_TIME_MS = Long.MAX_VALUE;

    public static final String LOCAL_NODE = "local";

    private static final long READING_TIMEOUT_MS = 5_000;
    private static final long MIN_STEP_MS = 1_000;

    /** Another node's clock showed {@code wallClockMs} between two times on the local monotonic clock. */
    private record Reading(long wallClockMs, long requestMs, long responseMs) {
        long getUpperBoundMs(long nowMs) {
            return wallClockMs + (nowMs - requestMs);
        }

        long getEstimateMs(long nowMs) {
            return getUpperBoundMs(nowMs) - (responseMs - requestMs) / 2;
        }
    }

    private final Clock clock;
    private final int minClockCount;
    private final Map<String, Reading> readings = new HashMap<>();

    /** The steps of the upper bound. */
    private final StepHistory steps = new StepHistory(Long.MAX_VALUE);

    /**
     * The steps by which a quorum has passed any node's earlier write times, also before the first vote of this
     * process. Each protects only the write times near its own offset, so it does not replace a step with another
     * offset.
     */
    private final StepHistory quorumSteps = new StepHistory(READING_TIMEOUT_MS);

    /** The steps from before the first vote that each node has last reported. */
    private final Map<String, List<Step>> reportedSteps = new HashMap<>();

    private long firstVoteMs = Long.MAX_VALUE;
    private boolean hasVoted;
    private boolean confirmed;
    private long voteTimeMs;
    private long lowerBoundMs;
    private long upperBoundOffsetMs;
    private long offsetSinceLastStepMs;

    /** The highest offset from the monotonic clock that a quorum has reached. No write time falls below it. */
    private long highestLowerOffsetMs = Long.MIN_VALUE;

    /** The lowest offset of a write time since {@link #totalStepMs} last rose. */
    private long lowestWriteOffsetMs = Long.MAX_VALUE;

    private long totalStepMs;

    /**
     * The lowest upper bound since a quorum last passed it. A node that started meanwhile may have stamped writes with
     * it.
     */
    private long lowestUpperOffsetMs = Long.MAX_VALUE;

    /** A vote needs {@code minClockCount} clocks, including the local one. */
    public ClusterClock(Clock clock, int minClockCount) {
        this.clock = clock;
        this.minClockCount = minClockCount;
    }

    /** Returns a vote of {@code clock} alone, which detects its steps from now on. */
    public static ClusterClock createLocal(Clock clock) {
        ClusterClock local = new ClusterClock(clock, 1);
        local.updateVote();
        return local;
    }

    /**
     * Adds the wall-clock time with which {@code node} answered a request that was sent at {@code requestTimeNanos}.
     */
    public synchronized void addReading(String node, long wallClockMs, long requestTimeNanos) {
        readings.put(
                node, new Reading(wallClockMs, Math.floorDiv(requestTimeNanos, 1_000_000), clock.getMonotonicMs()));
    }

    /**
     * Adds the result of {@link #listSteps} with which {@code node} answered a request that was sent at
     * {@code requestTimeNanos}. A step from before this process's first vote looks like downtime. It is adopted once
     * two nodes report it, or one if a vote needs only one other clock.
     */
    public synchronized void addSteps(String node, @Nullable List<ClockStep> nodeSteps, long requestTimeNanos) {
        reportedSteps.remove(node);
        if (nodeSteps == null) {
            return;
        }
        // With this origin, a step that returns from a peer never has a lower offset or a later end than the original.
        long requestMs = Math.floorDiv(requestTimeNanos, 1_000_000);
        List<Step> missedSteps = nodeSteps.stream()
                .map(step -> new Step(step.unsteppedTimeMs() - requestMs, requestMs - step.ageMs()))
                .filter(step -> step.endMs() <= firstVoteMs)
                .toList();
        for (List<Step> otherSteps : minClockCount <= 2 ? List.of(missedSteps) : reportedSteps.values()) {
            for (Step other : otherSteps) {
                missedSteps.forEach(step -> quorumSteps.addStep(
                        Math.max(step.offsetMs(), other.offsetMs()), Math.min(step.endMs(), other.endMs())));
            }
        }
        reportedSteps.put(node, missedSteps);
    }

    /** Returns the known forward steps of a quorum, or null if there is none. */
    public synchronized @Nullable List<ClockStep> listSteps() {
        updateVote();
        List<ClockStep> known = quorumSteps
                .findRecentSteps(voteTimeMs, Long.MAX_VALUE)
                .map(step -> new ClockStep(voteTimeMs + step.offsetMs(), voteTimeMs - step.endMs()))
                .toList();
        return known.isEmpty() ? null : known;
    }

    /** Returns whether enough clocks are known for a vote. */
    public synchronized boolean isConfirmed() {
        updateVote();
        return confirmed;
    }

    /**
     * Returns a time that is not before now, or {@link #UNKNOWN_TIME_MS} without a vote. It does not follow a backward
     * step of a quorum, since either time may be the correct one.
     */
    public synchronized long getWriteTimeMs() {
        updateVote();
        return confirmed ? voteTimeMs + getWriteOffsetMs() : UNKNOWN_TIME_MS;
    }

    /**
     * Returns the sum of the forward steps by which a quorum has passed earlier write times. Each step may be a
     * correction, so a write time from before it is an upper bound only after it is raised by that step.
     */
    public synchronized long getTotalStepMs() {
        updateVote();
        return totalStepMs;
    }

    /** Like {@link #getWriteTimeMs}, for a stamp that cannot be corrected later: it extrapolates the last vote. */
    public synchronized long estimateWriteTimeMs() {
        updateVote();
        long votedMs = hasVoted ? voteTimeMs + getWriteOffsetMs() : Long.MIN_VALUE;
        return confirmed ? votedMs : Math.max(votedMs, clock.getWallClockMs());
    }

    /**
     * Returns the time before which a write time is older than {@code retentionMs}, or {@link Long#MIN_VALUE} without a
     * vote. The local monotonic clock must agree, so even a step of all wall clocks expires nothing early.
     */
    public synchronized long getExpirationCutoffMs(long retentionMs) {
        updateVote();
        if (!confirmed) {
            return Long.MIN_VALUE;
        }
        long nowMs = steps.findRecentSteps(voteTimeMs, retentionMs)
                .mapToLong(step -> voteTimeMs + step.offsetMs())
                .reduce(lowerBoundMs, Math::min);
        return Math.max(nowMs, 0) - retentionMs;
    }

    /**
     * Returns whether {@code writeTimeMs} may be from before a step, and is younger than {@code retentionMs} without
     * it. Such a write has not expired, whatever {@link #getExpirationCutoffMs} returns.
     */
    public synchronized boolean isRetainedBeforeStep(long writeTimeMs, long retentionMs) {
        long nowMs = clock.getMonotonicMs();
        return quorumSteps.findRecentSteps(nowMs, retentionMs).anyMatch(step -> {
            long ageMs = nowMs + step.offsetMs() - writeTimeMs;
            // An earlier, forgotten step can leave a write time in the future, which this one has skipped.
            boolean expiredAtStep = writeTimeMs < step.endMs() + upperBoundOffsetMs - retentionMs;
            return ageMs <= retentionMs && (ageMs > -READING_TIMEOUT_MS || expiredAtStep);
        });
    }

    /** Returns by how much each known clock is ahead of their median. */
    public synchronized SortedMap<String, Long> getSkewsMs() {
        updateVote();
        long[] estimatesMs = sortReadings(reading -> reading.getEstimateMs(voteTimeMs));
        long lowerMedianMs = estimatesMs[(estimatesMs.length - 1) / 2];
        long upperMedianMs = estimatesMs[estimatesMs.length / 2];
        long medianMs = lowerMedianMs + (upperMedianMs - lowerMedianMs) / 2;
        SortedMap<String, Long> skewsMs = new TreeMap<>();
        readings.forEach((node, reading) -> skewsMs.put(node, reading.getEstimateMs(voteTimeMs) - medianMs));
        return skewsMs;
    }

    /** A quorum of the clocks is at or above the lower bound, and a quorum is at or below the upper bound. */
    private void updateVote() {
        long nowMs = clock.getMonotonicMs();
        voteTimeMs = nowMs;
        readings.put(LOCAL_NODE, new Reading(clock.getWallClockMs(), nowMs, nowMs));
        readings.values().removeIf(reading -> nowMs - reading.requestMs() > READING_TIMEOUT_MS);
        int quorumSize = Math.max(minClockCount, readings.size() / 2 + 1);
        confirmed = readings.size() >= quorumSize;
        if (confirmed) {
            lowerBoundMs = sortReadings(Reading::wallClockMs)[readings.size() - quorumSize];
            upperBoundOffsetMs = sortReadings(reading -> reading.getUpperBoundMs(nowMs))[quorumSize - 1] - nowMs;
            recordStep();
            updateWriteOffsets(lowerBoundMs - nowMs);
            firstVoteMs = Math.min(firstVoteMs, nowMs);
            hasVoted = true;
        }
    }

    private long getWriteOffsetMs() {
        return Math.max(upperBoundOffsetMs, highestLowerOffsetMs);
    }

    private void updateWriteOffsets(long lowerOffsetMs) {
        highestLowerOffsetMs = Math.max(highestLowerOffsetMs, lowerOffsetMs);
        lowestWriteOffsetMs = Math.min(lowestWriteOffsetMs, getWriteOffsetMs());
        lowestUpperOffsetMs = Math.min(lowestUpperOffsetMs, upperBoundOffsetMs);
        if (lowerOffsetMs - lowestUpperOffsetMs >= MIN_STEP_MS) {
            quorumSteps.addStep(lowestUpperOffsetMs, voteTimeMs);
            lowestUpperOffsetMs = upperBoundOffsetMs;
        }
        if (lowerOffsetMs - lowestWriteOffsetMs >= MIN_STEP_MS) {
            quorumSteps.addStep(lowestWriteOffsetMs, voteTimeMs);
            totalStepMs += getWriteOffsetMs() - lowestWriteOffsetMs;
            lowestWriteOffsetMs = getWriteOffsetMs();
        }
    }

    private long[] sortReadings(ToLongFunction<Reading> timeMs) {
        return readings.values().stream().mapToLong(timeMs).sorted().toArray();
    }

    private void recordStep() {
        if (!hasVoted || upperBoundOffsetMs < offsetSinceLastStepMs) {
            offsetSinceLastStepMs = upperBoundOffsetMs;
            steps.removeStepsFrom(upperBoundOffsetMs);
        } else if (upperBoundOffsetMs - offsetSinceLastStepMs >= MIN_STEP_MS) {
            steps.addStep(offsetSinceLastStepMs, voteTimeMs);
            offsetSinceLastStepMs = upperBoundOffsetMs;
        }
    }
}
