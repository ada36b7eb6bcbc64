package io.runflat.common;

import java.util.ArrayDeque;

/** Runs many small steps in order, a slice per turn of an event loop. Owned by that loop. */
public final class SlicedWork {
    private final EventLoop loop;
    private final int sliceStepCount;
    private final Runnable afterSlice;
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private boolean sliceScheduled;

    public SlicedWork(EventLoop loop, int sliceStepCount, Runnable afterSlice) {
        this.loop = loop;
        this.sliceStepCount = sliceStepCount;
        this.afterSlice = afterSlice;
    }

    public boolean isIdle() {
        return steps.isEmpty();
    }

    public void addStep(Runnable step) {
        steps.add(step);
    }

    /** Runs the first slice now. Between slices the loop polls its sockets and idles for as long as the slice took. */
    public void startSteps() {
        long startNanos = loop.getClock().getMonotonicNanos();
        runSteps(sliceStepCount);
        if (!steps.isEmpty() && !sliceScheduled) {
            sliceScheduled = true;
            loop.scheduleNanos(loop.getClock().getMonotonicNanos() - startNanos, () -> {
                sliceScheduled = false;
                startSteps();
            });
        }
    }

    /** Runs all remaining steps now. */
    public void finishSteps() {
        runSteps(Integer.MAX_VALUE);
    }

    private void runSteps(int maxCount) {
        if (steps.isEmpty()) {
            return;
        }
        for (int count = 0; count < maxCount && !steps.isEmpty(); count++) {
            steps.remove().run();
        }
        afterSlice.run();
    }
}
