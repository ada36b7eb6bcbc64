package io.runflat.bench.load;

import io.runflat.bench.history.History;
import io.runflat.bench.latency.FaultWindows;
import io.runflat.bench.latency.LatencyRecorder;
import io.runflat.bench.latency.RunClock;

/** What the threads of one run share. */
record RunContext(LoadOptions options, Clients clients, History history, RunClock clock, FaultWindows windows) {
    LatencyRecorder createRecorder() {
        return new LatencyRecorder(clock, windows);
    }
}
