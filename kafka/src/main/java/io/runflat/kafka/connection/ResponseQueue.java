package io.runflat.kafka.connection;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.kafka.codec.SlicedWriter;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.kafka.security.ConnectionCounter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's responses in request order. All responses that complete before the write task runs share one
 * flush. Owned by the connection's loop, except where a method says otherwise.
 */
final class ResponseQueue {
    static final int MAX_REQUEST_COUNT = 1024;

    /** A larger response waits for memory, and is written in fair order with other connections' work. */
    static final int MAX_SMALL_RESPONSE_BYTES = 64 * 1024;

    private static final long MAX_REQUEST_BYTES = 32 << 20;
    private static final long MAX_UNSENT_BYTES = 1 << 20;

    /** Above the timeout of every request. One whose handler has failed never completes. */
    private static final long RELEASE_TIMEOUT_MS = 70_000;

    private final ClientConnection connection;
    private final Channel channel;
    private final EventLoop loop;
    private final ClientMemory memory;
    private final SlicedWriter writer;
    private final ClientProbe probe;
    private final Consumer<Boolean> writeListener;
    private final Runnable sendListener;
    private final ArrayDeque<QueuedResponse> responses = new ArrayDeque<>();
    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final Runnable writeTask = this::writeResponses;

    /** A closed connection counts toward {@code max.connections} while its requests hold memory. */
    private final CompletableFuture<Void> connectionRelease;

    private @Nullable ScheduledTask releaseTimeout;
    private long requestBytes;
    private @Nullable QueuedResponse fetchInFlight;
    private @Nullable QueuedResponse exclusiveResponse;

    /** The handler of {@link #exclusiveResponse}, while it waits for the earlier responses. */
    private @Nullable Runnable deferredHandler;

    // The responses that were written to the channel and that the socket has not accepted.
    private int unreadFetchCount;
    private int unreadOtherCount;
    private long lastProgressMs;
    private @Nullable Runnable drainListener;

    /**
     * @param writeListener runs after each write to the open channel, with whether it left a large response unread
     * @param sendListener runs when the socket has accepted a whole response
     */
    ResponseQueue(ClientConnection connection, Consumer<Boolean> writeListener, Runnable sendListener) {
        this.connection = connection;
        this.channel = connection.getChannel();
        this.loop = connection.getShard().getLoop();
        this.memory = connection.getMemory();
        this.writeListener = writeListener;
        this.sendListener = sendListener;
        this.connectionRelease = ConnectionCounter.deferRelease(channel);
        this.writer = new SlicedWriter(channel, connection.getLoopFlow());
        this.probe = new ClientProbe(channel, loop.getClock(), writer);
    }

    /** Runs {@code listener} on the loop once the connection is closed and its requests have completed. */
    void runAfterRelease(Runnable listener) {
        var _ = connectionRelease.thenRun(listener);
    }

    /** Returns whether the in-flight limits admit another request. */
    boolean hasCapacity() {
        return responses.size() < MAX_REQUEST_COUNT
                && requestBytes < MAX_REQUEST_BYTES
                && unsentBytes.get() < MAX_UNSENT_BYTES
                && !(unreadFetchCount > 0 && memory.getBudget(Pool.RESPONSES).isExhausted())
                && !(unreadOtherCount > 0
                        && memory.getBudget(Pool.OTHER_RESPONSES).isExhausted());
    }

    /** Returns whether a request of {@code requestClass} must wait for an earlier one. */
    boolean isBlocked(RequestClass requestClass) {
        if (requestClass == RequestClass.FETCH) {
            return fetchInFlight != null;
        }
        // The request may have completed on another thread since the caller checked the capacity.
        return requestClass.isExclusive()
                && exclusiveResponse != null
                && (exclusiveResponse.getOutcome() == null || !hasCapacity());
    }

    /** Runs the handler of the last request, which is exclusive, once the earlier responses are written. */
    void deferHandler(Runnable handler) {
        deferredHandler = handler;
    }

    /** Ends the wait of {@link #deferHandler}, if there is one. */
    void runDeferredHandler() {
        Runnable handler = deferredHandler;
        deferredHandler = null;
        if (handler != null) {
            handler.run();
        }
    }

    /** The number of requests whose response is not written yet. */
    int getRequestCount() {
        return responses.size();
    }

    boolean hasIncompleteCommit() {
        return responses.stream()
                .anyMatch(response -> response.getApiKey() == ApiKeys.OFFSET_COMMIT && response.getOutcome() == null);
    }

    List<QueuedResponse> listAppendingRequests() {
        return responses.isEmpty()
                ? List.of()
                : responses.stream().filter(QueuedResponse::isAppending).toList();
    }

    /** Writes the first byte of the next response ahead of its request. All earlier responses must be sent. */
    void writeFirstByte() {
        probe.writeFirstByte();
    }

    boolean isEmpty() {
        return responses.isEmpty();
    }

    /** Returns for how long the socket has accepted no whole response while one of {@code pool} waits, or 0. */
    long getUnreadMs(Pool pool) {
        int unreadCount = pool == Pool.RESPONSES ? unreadFetchCount : unreadOtherCount;
        return unreadCount == 0 ? 0 : loop.getClock().getMonotonicMs() - lastProgressMs;
    }

    /**
     * Returns for how long the next response has waited for a rebalance, which has no timeout of the broker's, or 0.
     */
    long getRebalanceWaitMs() {
        QueuedResponse next = responses.peek();
        return next != null && (next.getApiKey() == ApiKeys.JOIN_GROUP || next.getApiKey() == ApiKeys.SYNC_GROUP)
                ? next.getAgeMs()
                : 0;
    }

    long getUnsentBytes() {
        return unsentBytes.get();
    }

    /**
     * Writes no further response. {@code onDrained} runs once the connection is closed and all its requests have
     * completed.
     */
    void discardOutput(Runnable onDrained) {
        drainListener = onDrained;
    }

    void addResponse(QueuedResponse response) {
        responses.add(response);
        connection.recordRequest(response.getApiKey());
        requestBytes += response.getRequestSizeBytes();
        if (response.getRequestClass().isExclusive()) {
            exclusiveResponse = response;
        }
        if (response.getRequestClass() == RequestClass.FETCH) {
            fetchInFlight = response;
        } else if (fetchInFlight != null) {
            fetchInFlight.notifySuccessorListener();
        }
    }

    /**
     * Returns whether the client has acknowledged output from after {@code readTimeNanos}, and otherwise probes it on
     * behalf of {@code response}. Thread-safe.
     */
    @SuppressWarnings("ReferenceEquality")
    boolean probeClient(QueuedResponse response, long readTimeNanos) {
        if (probe.wasOpenAfter(readTimeNanos)) {
            return true;
        }
        loop.execute(() -> {
            if (responses.peek() == response && response.getOutcome() == null && drainListener == null) {
                probe.writeFirstByte();
            }
            probe.checkAcknowledgment();
        });
        return false;
    }

    /** Thread-safe. */
    void completeResponse(QueuedResponse response, QueuedResponse.Outcome outcome) {
        checkState(response.getOutcome() == null, "Request completed twice: apiKey=%s", response.getApiKey());
        addUnsentBytes(response.getRequestClass().getResponsePool(), outcome.sizeBytes());
        response.setOutcome(outcome);
        scheduleWrite();
    }

    private void addUnsentBytes(Pool pool, long byteCount) {
        unsentBytes.addAndGet(byteCount);
        memory.getBudget(pool).addBytes(byteCount);
    }

    /** Thread-safe. */
    void scheduleWrite() {
        if (writeScheduled.compareAndSet(false, true)) {
            (unsentBytes.get() > MAX_SMALL_RESPONSE_BYTES ? connection.getLoopFlow() : loop).execute(writeTask);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    void writeResponses() {
        writeScheduled.set(false);
        if (!channel.isOpen()) {
            runDeferredHandler();
            responses.removeIf(this::discardResponse);
            if (connection.isClosed()) {
                releaseConnection();
            }
            if (drainListener != null && connection.isClosed() && responses.isEmpty()) {
                drainListener.run();
            }
            return;
        }
        boolean wroteLargeResponse = false;
        while (!responses.isEmpty()) {
            QueuedResponse response = responses.element();
            if (response == exclusiveResponse) {
                runDeferredHandler();
            }
            QueuedResponse.Outcome outcome = response.getOutcome();
            if (outcome == null) {
                break;
            }
            responses.remove();
            requestBytes -= response.getRequestSizeBytes();
            fetchInFlight = response == fetchInFlight ? null : fetchInFlight;
            exclusiveResponse = response == exclusiveResponse ? null : exclusiveResponse;
            response.recordLatency();
            response.notifyWriteListener();
            if (drainListener != null) {
                discardResponse(response);
                continue;
            }
            if (!outcome.segments().isEmpty()
                    && !probe.trySkipFirstByte(outcome.segments().getFirst())) {
                discardResponse(response);
                connection.closeChannel(
                        "a response of " + outcome.sizeBytes() + " bytes is too large to follow a probe");
                return;
            }
            writeSegments(
                    response.getApiKey(), outcome, response.getRequestClass().getResponsePool());
            wroteLargeResponse |= outcome.sizeBytes() > MAX_SMALL_RESPONSE_BYTES;
            if (outcome.closeReason() != null) {
                writer.flushAll();
                connection.closeChannel(outcome.closeReason());
                return;
            }
        }
        writer.flushSlice();
        writeListener.accept(wroteLargeResponse && unreadOtherCount > 0);
    }

    private void releaseConnection() {
        if (responses.isEmpty()) {
            connectionRelease.complete(null);
            if (releaseTimeout != null) {
                releaseTimeout.cancel();
            }
        } else if (releaseTimeout == null) {
            releaseTimeout = loop.scheduleMs(RELEASE_TIMEOUT_MS, () -> connectionRelease.complete(null));
        }
    }

    private void writeSegments(ApiKeys apiKey, QueuedResponse.Outcome outcome, Pool pool) {
        List<ByteBuf> segments = outcome.segments();
        if (segments.isEmpty()) {
            return;
        }
        if (unreadFetchCount + unreadOtherCount == 0) {
            lastProgressMs = loop.getClock().getMonotonicMs();
        }
        addUnreadResponses(pool, 1);
        connection.recordResponse(apiKey);
        for (int i = 0; i < segments.size() - 1; i++) {
            writer.writeSegment(segments.get(i), null);
        }
        writer.writeSegment(segments.getLast(), new SendListener(this, pool, outcome.sizeBytes()));
    }

    private void onResponseSent(Pool pool, int sizeBytes) {
        addUnreadResponses(pool, -1);
        addUnsentBytes(pool, -sizeBytes);
        lastProgressMs = loop.getClock().getMonotonicMs();
        probe.recordOutput();
        sendListener.run();
    }

    private void addUnreadResponses(Pool pool, int count) {
        if (pool == Pool.RESPONSES) {
            unreadFetchCount += count;
        } else {
            unreadOtherCount += count;
        }
    }

    private boolean discardResponse(QueuedResponse response) {
        QueuedResponse.Outcome outcome = response.getOutcome();
        if (outcome == null) {
            return false;
        }
        outcome.segments().forEach(ByteBuf::release);
        addUnsentBytes(response.getRequestClass().getResponsePool(), -outcome.sizeBytes());
        return true;
    }

    private record SendListener(ResponseQueue queue, Pool pool, int sizeBytes) implements ChannelFutureListener {
        @Override
        public void operationComplete(ChannelFuture future) {
            queue.onResponseSent(pool, sizeBytes);
        }
    }
}
