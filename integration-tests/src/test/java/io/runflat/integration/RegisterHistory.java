package io.runflat.integration;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that the operations of one register are linearizable. Each value is written once. A failed write may take
 * effect at any later time, except after a successful write that started after its failure. Thread-safe.
 */
final class RegisterHistory {
    record Operation(long value, long startNanos, long endNanos, boolean isSuccessful, String description) {}

    /** A write and the reads of its value, which are adjacent in any linearization. */
    private static final class Version {
        final Operation write;
        long firstEndNanos;
        long lastStartNanos;

        Version(Operation write) {
            this.write = write;
            this.firstEndNanos = write.isSuccessful() ? write.endNanos() : Long.MAX_VALUE;
            this.lastStartNanos = write.startNanos();
        }

        boolean mustPrecede(Version other) {
            return firstEndNanos < other.lastStartNanos
                    || (other.write.isSuccessful() && write.endNanos() < other.write.startNanos());
        }

        @Override
        public String toString() {
            return write + " with firstEndNanos=" + firstEndNanos + " and lastStartNanos=" + lastStartNanos;
        }
    }

    private final List<Operation> writes = new ArrayList<>();
    private final List<Operation> reads = new ArrayList<>();

    synchronized void addWrite(Operation write) {
        writes.add(write);
    }

    synchronized void addRead(long value, long startNanos, long endNanos) {
        reads.add(new Operation(value, startNanos, endNanos, true, "read"));
    }

    synchronized List<Operation> getWrites() {
        return List.copyOf(writes);
    }

    synchronized int getReadCount() {
        return reads.size();
    }

    synchronized List<String> findViolations() {
        Map<Long, Version> versionsByValue = new HashMap<>();
        writes.forEach(write -> versionsByValue.put(write.value(), new Version(write)));
        for (Operation read : reads) {
            Version version = versionsByValue.get(read.value());
            if (version == null || read.endNanos() < version.write.startNanos()) {
                return List.of(read + " precedes its write");
            }
            version.firstEndNanos = Math.min(version.firstEndNanos, read.endNanos());
            version.lastStartNanos = Math.max(version.lastStartNanos, read.startNanos());
        }
        // A failed write whose value was never read need not have taken effect.
        List<Version> unordered = new ArrayList<>(versionsByValue.values().stream()
                .filter(version -> version.firstEndNanos != Long.MAX_VALUE)
                .toList());
        boolean hasProgress = true;
        while (hasProgress) {
            List<Version> remaining = List.copyOf(unordered);
            hasProgress = unordered.removeIf(version -> !hasPredecessor(version, remaining)
                    || remaining.stream().noneMatch(other -> !other.equals(version) && version.mustPrecede(other)));
        }
        List<String> pairs = unordered.stream()
                .flatMap(first -> unordered.stream()
                        .filter(second -> first.write.value() < second.write.value()
                                && first.mustPrecede(second)
                                && second.mustPrecede(first))
                        .map(second -> "Each must precede the other: " + first + " and " + second))
                .toList();
        return !pairs.isEmpty()
                ? pairs
                : unordered.stream()
                        .map(version -> "In a cycle of required orders: " + version)
                        .toList();
    }

    private static boolean hasPredecessor(Version version, List<Version> versions) {
        return versions.stream().anyMatch(other -> !other.equals(version) && other.mustPrecede(version));
    }
}
