package io.runflat.bench.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The pauses of one node during a fault that stops its process repeatedly. */
final class PauseSchedule {
    /** In milliseconds from the fault's start. */
    record Pause(long startMs, long endMs) {}

    private static final int MIN_JITTER_PAUSE_MS = 5;
    private static final int MAX_JITTER_PAUSE_MS = 100;

    /** The mean ratio of a node's running time to its paused time. */
    private static final int JITTER_RUN_FACTOR = 9;

    private PauseSchedule() {}

    /** The result is empty for a kind without repeated pauses. */
    static List<Pause> listPauses(FaultKind kind, int nodeId, Duration length) {
        long lengthMs = length.toMillis();
        return switch (kind) {
            case SLOW_CPU -> listPeriodicPauses(lengthMs, 100, 80);
            case SHORT_PAUSES -> listPeriodicPauses(lengthMs, 650, 100, 200, 125, 175, 150);
            case LONG_PAUSES -> listPeriodicPauses(lengthMs, 2_000, 140, 410, 210, 340, 275);
            case JITTER -> listRandomPauses(lengthMs, new SplittableRandom(nodeId));
            default -> List.of();
        };
    }

    private static List<Pause> listPeriodicPauses(long lengthMs, long periodMs, int... pausesMs) {
        List<Pause> pauses = new ArrayList<>();
        for (long startMs = 0; startMs < lengthMs; startMs += periodMs) {
            pauses.add(new Pause(startMs, Math.min(lengthMs, startMs + pausesMs[pauses.size() % pausesMs.length])));
        }
        return pauses;
    }

    private static List<Pause> listRandomPauses(long lengthMs, SplittableRandom random) {
        List<Pause> pauses = new ArrayList<>();
        int maxRunMs = JITTER_RUN_FACTOR * (MIN_JITTER_PAUSE_MS + MAX_JITTER_PAUSE_MS);
        long startMs = random.nextInt(maxRunMs);
        while (startMs < lengthMs) {
            long endMs = Math.min(lengthMs, startMs + random.nextInt(MIN_JITTER_PAUSE_MS, MAX_JITTER_PAUSE_MS + 1));
            pauses.add(new Pause(startMs, endMs));
            startMs = endMs + random.nextInt(maxRunMs);
        }
        return pauses;
    }
}
