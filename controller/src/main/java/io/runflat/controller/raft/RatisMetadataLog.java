package io.runflat.controller.raft;

import io.runflat.common.Checks;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
import io.runflat.controller.log.MetadataLog;
import io.runflat.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The metadata log on Apache Ratis. No method waits for the disk or for Ratis. */
public final class RatisMetadataLog implements MetadataLog {
    private final QuorumConfig config;
    private final Transport transport;
    private final FileSystem fileSystem;
    private final EventLoop controllerLoop;
    private final EventLoop networkLoop;
    private final StartupGate gate;
    private final FailureReporter failures;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private boolean started;
    private volatile @Nullable QuorumMember member;

    /**
     * @param fileSystem must be backed by the local file system, which Ratis also accesses directly
     * @param networkLoop carries the Raft messages; a separate loop keeps a busy controller from delaying heartbeats
     * @param fatalErrorHandler is invoked at most once, on any thread, and should end the process
     */
    public RatisMetadataLog(
            QuorumConfig config,
            Transport transport,
            FileSystem fileSystem,
            EventLoop controllerLoop,
            EventLoop networkLoop,
            Consumer<Throwable> fatalErrorHandler) {
        this.config = config;
        this.transport = transport;
        this.fileSystem = fileSystem;
        this.controllerLoop = controllerLoop;
        this.networkLoop = networkLoop;
        gate = new StartupGate(config.voters().size());
        failures = new FailureReporter(config.directory(), fatalErrorHandler);
    }

    @Override
    public void start(Listener listener) {
        Checks.checkState(!started, "The metadata log was already started");
        started = true;
        Thread.ofPlatform()
                .daemon()
                .name("raft-" + config.nodeId() + "-supervisor")
                .start(() -> runMember(listener));
    }

    /** An entry above 32 MiB, or too many uncommitted entries, end the leadership of {@code term}. */
    @Override
    public void append(long term, byte[] entry) {
        QuorumMember currentMember = member;
        if (currentMember != null) {
            currentMember.appendEntry(term, entry);
        }
    }

    @Override
    public void addBrokerWitness(int brokerId, Position position) {
        gate.addBrokerWitness(position);
    }

    /** Starts the shutdown, in which a leader transfers its leadership. The listener gets no further callback. */
    @Override
    public void close() {
        failures.requestStop();
        if (!started) {
            termination.complete(null);
        }
    }

    /** Completes when the directory is released and the loops and transport are no longer used. Thread-safe. */
    public CompletableFuture<Void> getTerminationFuture() {
        return termination.copy();
    }

    private void runMember(Listener listener) {
        try {
            ListenerDispatcher dispatcher = new ListenerDispatcher(config.nodeId(), controllerLoop, listener, failures);
            QuorumMember newMember =
                    new QuorumMember(config, transport, fileSystem, networkLoop, gate, dispatcher, failures);
            member = newMember;
            newMember.runUntilStopped();
        } catch (Throwable failure) {
            failures.reportFailure(failure);
        } finally {
            termination.complete(null);
        }
    }
}
