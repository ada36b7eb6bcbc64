package io.runflat.controller.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;

/** Closes a started Ratis server so that it releases its files, or reports that it has not. */
final class RatisShutdown {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    /** A member that never stops could never be elected, so the process exits instead. */
    private static final long TIMEOUT_MS = 30_000;

    private RatisShutdown() {}

    /** The member must no longer exchange messages with its peers. */
    static void closeServer(RaftServer.Division division) throws IOException, InterruptedException {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            while (isBusy(division)) {
                Thread.sleep(POLL_INTERVAL);
            }
            division.getRaftServer().close();
            return true;
        });
        Thread.ofPlatform().daemon().name("raft-" + division.getId() + "-close").start(task);
        try {
            task.get(TIMEOUT_MS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw IOUtils.toIOException(e);
        } catch (TimeoutException e) {
            throw new IOException("Ratis did not stop within " + TIMEOUT_MS + " ms", e);
        }
    }

    /**
     * After a failed write, the updater thread fails on the next committed entry and closes the division itself. If
     * another thread has begun to close it, both wait forever (RATIS-2731).
     */
    private static boolean isBusy(RaftServer.Division division) {
        DivisionInfo info = division.getInfo();
        LifeCycle.State state = info.getLifeCycleState();
        return state == LifeCycle.State.CLOSING
                || (state == LifeCycle.State.RUNNING
                        && info.getLastAppliedIndex() < division.getRaftLog().getLastCommittedIndex());
    }
}
