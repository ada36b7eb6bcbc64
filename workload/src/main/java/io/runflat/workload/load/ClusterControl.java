package io.runflat.workload.load;

import io.runflat.workload.history.Violations;
import io.runflat.workload.latency.FaultWindows;
import io.runflat.workload.latency.RunClock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** What a run can do to a cluster other than as a client. The defaults suit a remote cluster. */
public interface ClusterControl {
    ClusterControl REMOTE = new ClusterControl() {};

    /** The parts of a run that a fault schedule uses. */
    record FaultContext(
            RunClock clock,
            FaultWindows windows,
            Violations violations,
            BooleanSupplier areAllReplicasInSync,
            IntSupplier activeControllerId,
            Runnable controlProbe,
            Duration timeout) {}

    /** Returns the fault schedules, each to be run on its own thread. A schedule returns with its faults ended. */
    default List<Runnable> createSchedules(FaultContext context) {
        return List.of();
    }

    /** Returns the CPU time that all brokers have used so far. */
    default Optional<Duration> readBrokerCpuTime() {
        return Optional.empty();
    }

    /** Returns the highest anonymous resident memory of any broker, or 0 if it is unknown. */
    default long readBrokerMemoryBytes() {
        return 0;
    }

    /** Called after all faults have ended. */
    default void checkNodes(Violations violations) {}
}
