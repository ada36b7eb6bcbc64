package io.runflat.workload.latency;

import io.runflat.workload.latency.PartitionClass.Assignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The windows of a run. Windows with the same name do not overlap, and their latencies are pooled. Thread-safe. */
public final class FaultWindows {
    private final List<FaultWindow> allWindows = new ArrayList<>();
    private final List<FaultWindow> openRecoveries = new ArrayList<>();

    /** The latest window of each name, copied on write. A name keeps its index. */
    private volatile List<FaultWindow> latestWindows = List.of();

    private volatile List<Assignment> assignments = List.of();

    /** Sets the assignment, indexed by partition, by which later windows classify. */
    public void setAssignments(List<Assignment> assignments) {
        this.assignments = assignments;
    }

    /** Also ends the recoveries from earlier faults. */
    public synchronized FaultWindow openWindow(String name, Collection<Integer> faultyBrokerIds, long nowNs) {
        List<PartitionClass> classes = assignments.stream()
                .map(assignment -> PartitionClass.classifyPartition(assignment, faultyBrokerIds))
                .toList();
        endRecoveries(nowNs, 0);
        return addWindow(name, classes, nowNs);
    }

    /**
     * Closes {@code fault} and opens a window with the same partition classes for the catch-up and the handover back.
     */
    public synchronized void startRecovery(FaultWindow fault, long nowNs) {
        fault.closeWindow(nowNs);
        openRecoveries.add(addWindow(fault.getName() + ", recovery", fault.getClasses(), nowNs));
    }

    /** Closes the recovery windows that have been open for at least {@code minLengthNs}. */
    public synchronized void endRecoveries(long nowNs, long minLengthNs) {
        List<FaultWindow> ended = openRecoveries.stream()
                .filter(window -> nowNs - window.getStartNs() >= minLengthNs)
                .toList();
        ended.forEach(window -> window.closeWindow(nowNs));
        openRecoveries.removeAll(ended);
    }

    private FaultWindow addWindow(String name, List<PartitionClass> classes, long nowNs) {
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
