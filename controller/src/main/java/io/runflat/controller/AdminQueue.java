package io.runflat.controller;

import io.runflat.common.EventLoop;
import io.runflat.common.TokenBucket;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerError;
import io.runflat.controller.service.ControllerResponder;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the requests that clients cause in arrival order and in at most half of the loop's time, so that heartbeats and
 * ISR changes pass them. They also wait while the writer has a large batch that it cannot append.
 */
final class AdminQueue {
    private static final Logger LOG = LoggerFactory.getLogger(AdminQueue.class);
    private static final int MAX_REQUEST_COUNT = 1_000;
    private static final double BUSY_NANOS_PER_SECOND = 0.5e9;
    private static final double BURST_NANOS = 10e6;

    private record Request(Runnable handler, ControllerResponder responder) {}

    private final EventLoop loop;
    private final MetadataWriter writer;
    private final TokenBucket busyTime;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private boolean awaitsCommit;

    AdminQueue(EventLoop loop, MetadataWriter writer) {
        this.loop = loop;
        this.writer = writer;
        this.busyTime = new TokenBucket(
                BUSY_NANOS_PER_SECOND, BURST_NANOS, loop.getClock().getMonotonicNanos());
    }

    /** {@code handler} answers {@code responder}. */
    void submitRequest(Runnable handler, ControllerResponder responder) {
        if (requests.size() >= MAX_REQUEST_COUNT) {
            responder.sendFailure(ControllerError.THROTTLING_QUOTA_EXCEEDED);
            return;
        }
        requests.add(new Request(handler, responder));
        if (requests.size() == 1) {
            runRequests();
        }
    }

    void handleCommit() {
        if (awaitsCommit) {
            awaitsCommit = false;
            loop.execute(this::runRequests);
        }
    }

    /** Called when the term ends. These requests wrote nothing, so they are safe to resend. */
    void failAll() {
        requests.forEach(request -> request.responder().sendFailure(ControllerError.NOT_CONTROLLER));
        requests.clear();
    }

    private void runRequests() {
        while (!requests.isEmpty()) {
            if (writer.isBatchLarge()) {
                awaitsCommit = true;
                return;
            }
            long startNanos = loop.getClock().getMonotonicNanos();
            long waitNanos = busyTime.getWaitNanos(startNanos);
            if (waitNanos > 0) {
                loop.scheduleNanos(waitNanos, this::runRequests);
                return;
            }
            runRequest(requests.remove());
            long endNanos = loop.getClock().getMonotonicNanos();
            busyTime.consumeTokens((double) (endNanos - startNanos), endNanos);
        }
    }

    /** After a handler has written a record, the state may hold half of a change, so only a restart is safe. */
    private void runRequest(Request request) {
        long initialRecordCount = writer.getRecordCount();
        try {
            request.handler().run();
        } catch (RuntimeException e) {
            if (writer.getRecordCount() != initialRecordCount) {
                throw e;
            }
            LOG.error("An admin request failed before it changed anything; report this as a bug", e);
            request.responder().sendFailure(ControllerError.INVALID_REQUEST);
        }
    }
}
