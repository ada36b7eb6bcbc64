package io.runflat.server.node;

import io.runflat.common.EventLoop;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.controller.Controller;
import io.runflat.controller.ControllerConfig;
import io.runflat.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A controller over an injected metadata log. Thread-safe. */
public final class ControllerNode {
    private static final long STATUS_CHECK_INTERVAL_MS = 10;

    private final EventLoop loop;
    private final Controller controller;

    /** {@code fatalErrorHandler} receives the reason why the controller must stop. */
    public ControllerNode(
            ControllerConfig config,
            EventLoop loop,
            Executor plannerExecutor,
            Transport transport,
            MetadataLog log,
            RandomGenerator random,
            Consumer<String> fatalErrorHandler) {
        this.loop = loop;
        controller = new Controller(config, loop, plannerExecutor, transport, log, random, fatalErrorHandler);
    }

    /** Completes when this member takes part in a Raft term and has the committed metadata of a formed cluster. */
    public CompletableFuture<Void> start() {
        controller.start();
        CompletableFuture<Void> serving = new CompletableFuture<>();
        completeWhenJoined(serving);
        return serving;
    }

    public void close() {
        controller.close();
    }

    public Controller getController() {
        return controller;
    }

    private void completeWhenJoined(CompletableFuture<Void> serving) {
        ControllerStatus status = controller.getStatus();
        if (status.term() > 0 && status.formationId() != 0) {
            serving.complete(null);
        } else {
            loop.scheduleMs(STATUS_CHECK_INTERVAL_MS, () -> completeWhenJoined(serving));
        }
    }
}
