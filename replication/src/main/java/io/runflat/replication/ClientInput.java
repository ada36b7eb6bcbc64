package io.runflat.replication;

import java.util.Set;

/** The requests that have reached the sockets of a broker, but not its partitions. Thread-safe. */
@FunctionalInterface
public interface ClientInput {
    /** Below the clients' request timeouts. */
    long TIMEOUT_MS = 20_000;

    /**
     * Runs {@code action}, on any thread, once the batches that have arrived by now have been passed to their
     * partitions, or after {@link #TIMEOUT_MS}. A connection that waits for a limit or a quota counts only if it is
     * among {@code producers}.
     */
    void runAfterInput(Set<ClientActivity> producers, Runnable action);
}
