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

    /** Ascending in both components. */
    private final List<Step> steps = new ArrayList<>();

    /** Keeps no step if another one has a lower offset until later. */
    void addStep(long offsetMs, long endMs) {
        if (steps.stream().anyMatch(step -> step.offsetMs() <= offsetMs && step.endMs() >= endMs)) {
            return;
        }
        steps.removeIf(step -> step.offsetMs() >= offsetMs && step.endMs() <= endMs);
        steps.add(new Step(offsetMs, endMs));
        steps.sort(Comparator.comparingLong(Step::endMs));
        if (steps.size() > MAX_STEP_COUNT) {
            long lowestOffsetMs = steps.removeFirst().offsetMs();
            steps.addFirst(new Step(lowestOffsetMs, steps.removeFirst().endMs()));
        }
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
