package io.runflat.workload.load;

import io.runflat.workload.history.History;
import io.runflat.workload.latency.FaultWindows;
import io.runflat.workload.latency.LatencyRecorder;
import io.runflat.workload.latency.RunClock;

/** What the threads of one run share. */
record RunContext(LoadOptions options, Clients clients, History history, RunClock clock, FaultWindows windows) {
    LatencyRecorder createRecorder() {
        return new LatencyRecorder(clock, windows);
    }
}
