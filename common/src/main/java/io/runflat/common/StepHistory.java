package io.runflat.common;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The forward steps of a time, relative to the local monotonic clock. Guarded by its {@link ClusterClock}. */
final class StepHistory {
    private static final int MAX_STEP_COUNT = 64;

    /** The time was {@code offsetMs} ahead of the monotonic clock until it stepped forward at {@code endMs}. */
    record Step(long offsetMs, long endMs) {}

    /** Ascending in {@code endMs}. */
    private final List<Step> steps = new ArrayList<>();

    private final long maxOffsetGapMs;

    /** A step replaces one that ended no later and whose offset is higher by at most {@code maxOffsetGapMs}. */
    StepHistory(long maxOffsetGapMs) {
        this.maxOffsetGapMs = maxOffsetGapMs;
    }

    void addStep(long offsetMs, long endMs) {
        Step added = new Step(offsetMs, endMs);
        if (steps.stream().anyMatch(step -> canReplace(step, added))) {
            return;
        }
        steps.removeIf(step -> canReplace(added, step));
        steps.add(added);
        steps.sort(Comparator.comparingLong(Step::endMs));
        if (steps.size() > MAX_STEP_COUNT) {
            Step first = steps.removeFirst();
            Step second = steps.removeFirst();
            steps.addFirst(new Step(Math.min(first.offsetMs(), second.offsetMs()), second.endMs()));
        }
    }

    private boolean canReplace(Step step, Step other) {
        long offsetGapMs = other.offsetMs() - step.offsetMs();
        return offsetGapMs >= 0 && offsetGapMs <= maxOffsetGapMs && step.endMs() >= other.endMs();
    }

    /** The time has returned to {@code offsetMs}. */
    void removeStepsFrom(long offsetMs) {
        steps.removeIf(step -> step.offsetMs() >= offsetMs);
    }

    /** Returns the steps that are younger than {@code maxAgeMs} at the monotonic time {@code nowMs}. */
    Stream<Step> findRecentSteps(long nowMs, long maxAgeMs) {
        return steps.stream().filter(step -> nowMs - step.endMs() < maxAgeMs);
    }
}
