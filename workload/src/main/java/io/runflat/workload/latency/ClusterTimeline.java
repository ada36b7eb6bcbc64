package io.runflat.workload.latency;

import io.runflat.local.Units;
import io.runflat.workload.latency.PartitionClass.Assignment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Periodic observations of leaders, ISRs, memory and client errors. Owned by one thread at a time. */
public final class ClusterTimeline {
    /** The lists hold the partitions that changed since the previous sample. */
    private record Sample(
            long timeNs, List<Integer> leaderChanges, List<Integer> isrRemovals, long errorCount, long memoryBytes) {}

    private final List<Sample> samples = new ArrayList<>();
    private final List<Assignment> initialAssignments;
    private List<Assignment> assignments;
    private long totalErrorCount;

    public ClusterTimeline(List<Assignment> initialAssignments, long initialErrorCount) {
        this.initialAssignments = initialAssignments;
        this.assignments = initialAssignments;
        this.totalErrorCount = initialErrorCount;
    }

    public void addSample(long timeNs, List<Assignment> current, long currentErrorCount, long memoryBytes) {
        samples.add(new Sample(
                timeNs,
                listChanges(current, (before, after) -> after.leaderId() != before.leaderId()),
                listChanges(current, (before, after) -> !after.isrIds().containsAll(before.isrIds())),
                currentErrorCount - totalErrorCount,
                memoryBytes));
        assignments = current;
        totalErrorCount = currentErrorCount;
    }

    /** Returns whether every partition has its initial or its preferred leader, and all replicas in sync. */
    public boolean isRestored() {
        return listChanges(
                        initialAssignments,
                        (current, initial) -> (current.leaderId() != initial.leaderId()
                                        && current.leaderId()
                                                != current.replicaIds().getFirst())
                                || !current.isrIds().containsAll(current.replicaIds()))
                .isEmpty();
    }

    /** Returns one entry per window name, in order of first occurrence, after one for the time outside all windows. */
    public List<WindowEffects> summarizeEffects(List<FaultWindow> windows) {
        Map<String, WindowEffects> effects = new LinkedHashMap<>();
        List<Sample> outside = samples.stream()
                .filter(sample -> windows.stream().noneMatch(window -> window.containsTime(sample.timeNs)))
                .toList();
        effects.put(LatencyRecorder.OUTSIDE_WINDOWS, summarizeSamples(LatencyRecorder.OUTSIDE_WINDOWS, outside, 0, 0));
        for (FaultWindow window : windows) {
            List<Sample> inside = samples.stream()
                    .filter(sample -> window.containsTime(sample.timeNs))
                    .toList();
            long lengthNs = window.getEndNs() - window.getStartNs();
            effects.merge(
                    window.getName(),
                    summarizeSamples(window.getName(), inside, lengthNs, window.getControlDelayNs()),
                    WindowEffects::mergeWith);
        }
        return List.copyOf(effects.values());
    }

    private List<Integer> listChanges(List<Assignment> others, BiPredicate<Assignment, Assignment> differs) {
        return IntStream.range(0, assignments.size())
                .filter(partition -> differs.test(assignments.get(partition), others.get(partition)))
                .boxed()
                .toList();
    }

    private static WindowEffects summarizeSamples(String name, List<Sample> selected, long lengthNs, long controlNs) {
        return new WindowEffects(
                name,
                Units.convertToSeconds(lengthNs),
                countMostPerPartition(selected, Sample::leaderChanges),
                countMostPerPartition(selected, Sample::isrRemovals),
                selected.stream().mapToLong(Sample::errorCount).sum(),
                selected.stream().mapToLong(Sample::memoryBytes).max().orElse(0),
                controlNs / 1e6);
    }

    private static long countMostPerPartition(List<Sample> selected, Function<Sample, List<Integer>> getPartitions) {
        return selected.stream()
                .flatMap(sample -> getPartitions.apply(sample).stream())
                .collect(Collectors.groupingBy(partition -> partition, Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }
}
