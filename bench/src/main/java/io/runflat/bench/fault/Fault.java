package io.runflat.bench.fault;

import java.time.Duration;
import java.util.List;

/** One occurrence of a fault. Occurrences with the same label are reported together. */
record Fault(String label, FaultKind kind, List<Integer> nodeIds, Duration length, long bytesPerSecond) {}
