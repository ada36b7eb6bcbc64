package io.runflat.workload.load;

import io.runflat.workload.history.History;
import io.runflat.workload.history.RetentionWindow;
import io.runflat.workload.latency.FaultWindows;
import io.runflat.workload.latency.LatencyRecorder;
import io.runflat.workload.latency.RunClock;
import org.jspecify.annotations.Nullable;

/** What the threads of one run share. {@code retention} is null unless the topic has a {@code retention.ms}. */
record RunContext(
        LoadOptions options,
        Clients clients,
        History history,
        RunClock clock,
        FaultWindows windows,
        @Nullable RetentionWindow retention) {
    LatencyRecorder createRecorder() {
        return new LatencyRecorder(clock, windows);
    }
}
