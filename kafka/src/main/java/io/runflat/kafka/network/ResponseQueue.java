package io.runflat.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.runflat.common.EventLoop;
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
    private static final long MAX_REQUEST_BYTES = 32 << 20;
    private static final long MAX_UNSENT_BYTES = 1 << 20;

    private final ClientConnection connection;
    private final Channel channel;
    private final EventLoop loop;
    private final MemoryBudget memory;
    private final ArrayDeque<InFlightRequest> requests = new ArrayDeque<>();
    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final Runnable writeTask = this::writeResponses;
    private long requestBytes;
    private @Nullable InFlightRequest fetchInFlight;

    ResponseQueue(ClientConnection connection, MemoryBudget memory) {
        this.connection = connection;
        this.channel = connection.getChannel();
        this.loop = connection.getShard().getLoop();
        this.memory = memory;
    }

    /** Returns whether the in-flight limits admit another request. */
    boolean hasCapacity() {
        return requests.size() < MAX_REQUEST_COUNT
                && requestBytes < MAX_REQUEST_BYTES
                && unsentBytes.get() < MAX_UNSENT_BYTES;
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    boolean hasFetchInFlight() {
        return fetchInFlight != null;
    }

    boolean hasUnsentBytes() {
        return unsentBytes.get() > 0;
    }

    void addRequest(InFlightRequest request) {
        requests.add(request);
        requestBytes += request.getFrameSize();
        if (request.isFetch()) {
            fetchInFlight = request;
        } else if (fetchInFlight != null) {
            fetchInFlight.notifySuccessorListener();
        }
    }

    /** Thread-safe. */
    void addUnsentBytes(long byteCount) {
        unsentBytes.addAndGet(byteCount);
        memory.addBytes(byteCount);
    }

    /** Thread-safe. */
    void scheduleWrite() {
        if (writeScheduled.compareAndSet(false, true)) {
            loop.execute(writeTask);
        }
    }

    private void writeResponses() {
        writeScheduled.set(false);
        if (!channel.isOpen()) {
            requests.removeIf(this::discardResponse);
            return;
        }
        while (!requests.isEmpty()) {
            InFlightRequest request = requests.element();
            InFlightRequest.Outcome outcome = request.getOutcome();
            if (outcome == null) {
                break;
            }
            requests.remove();
            requestBytes -= request.getFrameSize();
            if (request.isFetch()) {
                fetchInFlight = null;
            }
            request.recordLatency();
            request.notifyWriteListener();
            writeSegments(outcome.segments(), outcome.sizeBytes());
            if (outcome.closeReason() != null) {
                channel.flush();
                connection.closeChannel(outcome.closeReason());
                return;
            }
        }
        channel.flush();
        connection.dispatchRequests();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the last one and closes the channel.
    private void writeSegments(List<ByteBuf> segments, int sizeBytes) {
        for (int i = 0; i < segments.size() - 1; i++) {
            channel.write(segments.get(i), channel.voidPromise());
        }
        if (!segments.isEmpty()) {
            channel.write(segments.getLast()).addListener(_ -> onResponseSent(sizeBytes));
        }
    }

    private void onResponseSent(int sizeBytes) {
        boolean blocked = unsentBytes.get() >= MAX_UNSENT_BYTES;
        addUnsentBytes(-sizeBytes);
        connection.recordActivity();
        if (blocked) {
            scheduleWrite();
        }
    }

    private boolean discardResponse(InFlightRequest request) {
        InFlightRequest.Outcome outcome = request.getOutcome();
        if (outcome == null) {
            return false;
        }
        outcome.segments().forEach(ByteBuf::release);
        addUnsentBytes(-outcome.sizeBytes());
        return true;
    }
}
