package io.runflat.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.runflat.common.EventLoop;
import io.runflat.kafka.network.ClientMemory.Pool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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

    private final ClientConnection connection;
    private final Channel channel;
    private final EventLoop loop;
    private final ClientMemory memory;
    private final SlicedWriter writer;
    private final ArrayDeque<InFlightRequest> requests = new ArrayDeque<>();
    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final Runnable writeTask = this::writeResponses;
    private long requestBytes;
    private @Nullable InFlightRequest fetchInFlight;
    private @Nullable InFlightRequest exclusiveRequest;

    // The responses that were written to the channel and that the socket has not accepted.
    private int unreadFetchCount;
    private int unreadOtherCount;
    private long lastProgressMs;

    ResponseQueue(ClientConnection connection, ClientMemory memory) {
        this.connection = connection;
        this.channel = connection.getChannel();
        this.loop = connection.getShard().getLoop();
        this.memory = memory;
        this.writer = new SlicedWriter(channel, connection.getLoopFlow());
    }

    /** Returns whether the in-flight limits admit another request. */
    boolean hasCapacity() {
        return requests.size() < MAX_REQUEST_COUNT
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
                && exclusiveRequest != null
                && (exclusiveRequest.getOutcome() == null || !hasCapacity());
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Returns for how long the socket has accepted no whole response while one of {@code pool} waits, or 0. */
    long getUnreadMs(Pool pool) {
        int unreadCount = pool == Pool.RESPONSES ? unreadFetchCount : unreadOtherCount;
        return unreadCount == 0 ? 0 : loop.getClock().getMonotonicMs() - lastProgressMs;
    }

    void addRequest(InFlightRequest request) {
        requests.add(request);
        requestBytes += request.getFrameSize();
        if (request.getRequestClass().isExclusive()) {
            exclusiveRequest = request;
        }
        if (request.getRequestClass() == RequestClass.FETCH) {
            fetchInFlight = request;
        } else if (fetchInFlight != null) {
            fetchInFlight.notifySuccessorListener();
        }
    }

    /** Thread-safe. */
    void addUnsentBytes(Pool pool, long byteCount) {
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
            requests.removeIf(this::discardResponse);
            return;
        }
        boolean wroteLargeResponse = false;
        while (!requests.isEmpty()) {
            InFlightRequest request = requests.element();
            InFlightRequest.Outcome outcome = request.getOutcome();
            if (outcome == null) {
                break;
            }
            requests.remove();
            requestBytes -= request.getFrameSize();
            fetchInFlight = request == fetchInFlight ? null : fetchInFlight;
            exclusiveRequest = request == exclusiveRequest ? null : exclusiveRequest;
            request.recordLatency();
            request.notifyWriteListener();
            writeSegments(outcome, request.getRequestClass().getResponsePool());
            wroteLargeResponse |= outcome.sizeBytes() > MAX_SMALL_RESPONSE_BYTES;
            if (outcome.closeReason() != null) {
                writer.flushAll();
                connection.closeChannel(outcome.closeReason());
                return;
            }
        }
        writer.flushSlice();
        if (wroteLargeResponse && unreadOtherCount > 0) {
            connection.scheduleTimeoutCheck();
        }
        connection.resumeDispatching();
    }

    private void writeSegments(InFlightRequest.Outcome outcome, Pool pool) {
        List<ByteBuf> segments = outcome.segments();
        if (segments.isEmpty()) {
            return;
        }
        if (unreadFetchCount + unreadOtherCount == 0) {
            lastProgressMs = loop.getClock().getMonotonicMs();
        }
        addUnreadResponses(pool, 1);
        for (int i = 0; i < segments.size() - 1; i++) {
            writer.writeSegment(segments.get(i), null);
        }
        int sizeBytes = outcome.sizeBytes();
        writer.writeSegment(segments.getLast(), () -> onResponseSent(pool, sizeBytes));
    }

    private void onResponseSent(Pool pool, int sizeBytes) {
        addUnreadResponses(pool, -1);
        addUnsentBytes(pool, -sizeBytes);
        lastProgressMs = loop.getClock().getMonotonicMs();
        connection.recordActivity();
        connection.resumeDispatching();
    }

    private void addUnreadResponses(Pool pool, int count) {
        if (pool == Pool.RESPONSES) {
            unreadFetchCount += count;
        } else {
            unreadOtherCount += count;
        }
    }

    private boolean discardResponse(InFlightRequest request) {
        InFlightRequest.Outcome outcome = request.getOutcome();
        if (outcome == null) {
            return false;
        }
        outcome.segments().forEach(ByteBuf::release);
        addUnsentBytes(request.getRequestClass().getResponsePool(), -outcome.sizeBytes());
        return true;
    }
}
