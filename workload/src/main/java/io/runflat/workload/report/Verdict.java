package io.runflat.workload.report;

import io.runflat.workload.history.ViolationKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The result of the checks.
 *
 * @param readBackCount records verified by the final read-back
 * @param legalDuplicateCount repeated records of non-idempotent producers
 */
public record Verdict(
        Map<ViolationKind, Long> violationCounts, List<String> examples, long readBackCount, long legalDuplicateCount) {
    public static final int VIOLATION_EXIT_CODE = 3;

    public int getExitCode() {
        return hasPassed() ? 0 : VIOLATION_EXIT_CODE;
    }

    public boolean hasPassed() {
        return violationCounts.isEmpty();
    }

    Verdict mergeWith(Verdict other) {
        Map<ViolationKind, Long> counts = new TreeMap<>(violationCounts);
        other.violationCounts.forEach((kind, count) -> counts.merge(kind, count, Long::sum));
        return new Verdict(
                counts,
                Stream.concat(examples.stream(), other.examples.stream()).toList(),
                readBackCount + other.readBackCount,
                legalDuplicateCount + other.legalDuplicateCount);
    }
}
