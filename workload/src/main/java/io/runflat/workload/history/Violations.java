package io.runflat.workload.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Counts every violation and keeps the first few descriptions of each kind. Thread-safe. */
public final class Violations {
    private static final int EXAMPLES_PER_KIND = 5;

    private final Map<ViolationKind, Long> counts = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();
    private Consumer<String> exampleListener = _ -> {};

    /**
     * The listener gets each kept example at once, on the thread that found it, so an interrupted run names them too.
     */
    public synchronized void setExampleListener(Consumer<String> listener) {
        exampleListener = listener;
    }

    public synchronized void addViolation(ViolationKind kind, String description) {
        if (counts.merge(kind, 1L, Long::sum) <= EXAMPLES_PER_KIND) {
            examples.add(kind + ": " + description);
            exampleListener.accept(examples.getLast());
        }
    }

    void addViolation(ViolationKind kind, int partition, long offset, String description) {
        addViolation(kind, "partition " + partition + ", offset " + offset + ": " + description);
    }

    public synchronized Map<ViolationKind, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    public synchronized List<String> getExamples() {
        return List.copyOf(examples);
    }
}
