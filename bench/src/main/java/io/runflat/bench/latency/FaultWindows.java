package io.runflat.bench.latency;

import io.runflat.bench.latency.PartitionClass.Assignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The windows of a run. Windows with the same name do not overlap, and their latencies are pooled. Thread-safe. */
public final class FaultWindows {
    private final List<FaultWindow> allWindows = new ArrayList<>();

    /** The latest window of each name, copied on write. A name keeps its index. */
    private volatile List<FaultWindow> latestWindows = List.of();

    private volatile List<Assignment> assignments = List.of();

    /** Sets the assignment, indexed by partition, by which later windows classify. */
    public void setAssignments(List<Assignment> assignments) {
        this.assignments = assignments;
    }

    public synchronized FaultWindow openWindow(String name, Collection<Integer> faultyBrokerIds, long nowNs) {
        List<PartitionClass> classes = assignments.stream()
                .map(assignment -> PartitionClass.classifyPartition(assignment, faultyBrokerIds))
                .toList();
        List<FaultWindow> updated = new ArrayList<>(latestWindows);
        int index = updated.stream().map(FaultWindow::getName).toList().indexOf(name);
        FaultWindow window = new FaultWindow(name, nowNs, classes, index < 0 ? null : updated.get(index));
        if (index < 0) {
            updated.add(window);
        } else {
            updated.set(index, window);
        }
        latestWindows = updated;
        allWindows.add(window);
        return window;
    }

    public synchronized List<FaultWindow> listWindows() {
        return List.copyOf(allWindows);
    }

    /** Returns the names of the windows that were open at some time in the interval. */
    public List<String> listActiveNames(long fromNs, long toNs) {
        return latestWindows.stream()
                .filter(window -> window.findClass(0, fromNs, toNs) != null)
                .map(FaultWindow::getName)
                .toList();
    }

    List<FaultWindow> getLatestWindows() {
        return latestWindows;
    }
}
