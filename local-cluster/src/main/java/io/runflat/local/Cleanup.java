package io.runflat.local;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Releases resources in reverse order of acquisition, on {@link #close} or when a signal ends the JVM. */
public final class Cleanup implements AutoCloseable {
    private final Deque<Runnable> actions = new ArrayDeque<>();
    private final Consumer<String> warnings;
    private boolean isClosed;

    public Cleanup(Consumer<String> warnings) {
        this.warnings = warnings;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cleanup"));
    }

    /** Acquisition and registration are atomic with respect to {@link #close}. */
    public synchronized <T> T acquireResource(Supplier<T> acquire, Consumer<T> release) {
        if (isClosed) {
            throw new CommandException("The run was interrupted");
        }
        T resource = acquire.get();
        actions.push(() -> release.accept(resource));
        return resource;
    }

    synchronized boolean isClosed() {
        return isClosed;
    }

    public void addAction(Runnable action) {
        acquireResource(() -> action, Runnable::run);
    }

    /** A failing action is reported and does not stop the others. */
    @Override
    public synchronized void close() {
        isClosed = true;
        boolean wasInterrupted = Thread.interrupted();
        while (!actions.isEmpty()) {
            try {
                actions.pop().run();
            } catch (RuntimeException e) {
                warnings.accept("Cleanup failed: " + e.getMessage());
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
