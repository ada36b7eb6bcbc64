package io.runflat.controller.raft;

import java.util.Arrays;
import org.apache.ratis.server.RaftServer;

/**
 * The threads of one Ratis server. Their failures end that member, and the {@link FailureReporter} decides what
 * follows.
 */
final class RatisThreads extends ThreadGroup {
    private static final String ELECTION_THREAD_NAME = "LeaderElection";

    private final FailureReporter failures;

    RatisThreads(int nodeId, FailureReporter failures) {
        super("raft-" + nodeId);
        this.failures = failures;
    }

    /**
     * After a failed write, Ratis closes its log under these threads. The member is stopping by then, so that is
     * ignored.
     */
    @Override
    public void uncaughtException(Thread thread, Throwable error) {
        if (error instanceof VirtualMachineError) {
            super.uncaughtException(thread, error);
        } else {
            failures.reportFailure(error);
        }
    }

    /**
     * Returns whether {@code division} is a candidate that will never run another election. Ratis only logs a failure
     * to write the term file, and ends the election thread (RATIS-2645).
     */
    boolean hasElectionFailed(RaftServer.Division division) {
        if (!division.getInfo().isCandidate()) {
            return false;
        }
        // Ratis changes the role and starts the thread under this monitor.
        synchronized (division) {
            Thread[] threads = new Thread[2 * activeCount() + 16];
            return division.getInfo().isCandidate()
                    && Arrays.stream(threads, 0, enumerate(threads))
                            .noneMatch(thread -> thread.getName().contains(ELECTION_THREAD_NAME));
        }
    }
}
