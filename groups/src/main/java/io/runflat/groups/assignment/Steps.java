package io.runflat.groups.assignment;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Nested loops that can pause after any iteration. A loop that a step adds runs before the rest of that step's own
 * loop, so a step adds at most one.
 */
final class Steps {
    private record Loop(BooleanSupplier condition, Runnable body) {}

    private final Deque<Loop> loops = new ArrayDeque<>();

    void addLoop(BooleanSupplier condition, Runnable body) {
        loops.push(new Loop(condition, body));
    }

    <T> void addForEach(Iterator<T> items, Consumer<T> body) {
        addLoop(items::hasNext, () -> body.accept(items.next()));
    }

    void addSequence(Runnable... phases) {
        addForEach(List.of(phases).iterator(), Runnable::run);
    }

    /** Returns false once all loops have ended. */
    boolean runStep() {
        while (!loops.isEmpty() && !loops.element().condition().getAsBoolean()) {
            loops.pop();
        }
        if (loops.isEmpty()) {
            return false;
        }
        loops.element().body().run();
        return true;
    }

    void removeLoops() {
        loops.clear();
    }
}
