package io.runflat.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.RecordStage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** A request's entry in the {@link ResponseQueue}. Owned by the connection's loop, except {@link #setOutcome}. */
final class QueuedResponse {
    /** The frame to write, which may be empty, and the reason to close the connection after it. */
    record Outcome(
            List<ByteBuf> segments, int sizeBytes, @Nullable String closeReason) {}

    private final RequestMetrics metrics;
    private final EventLoop loop;
    private final ApiKeys apiKey;
    private final RequestClass requestClass;
    private final int requestSizeBytes;
    private final long dispatchTimeNanos;

    private volatile @Nullable Outcome outcome;

    /** Published by the write of {@link #outcome}. */
    private long completionTimeNanos;

    private volatile boolean isAppended;
    private @Nullable Runnable writeListener;
    private @Nullable Runnable successorListener;

    QueuedResponse(ClientConnection connection, ApiKeys apiKey, RequestClass requestClass, int requestSizeBytes) {
        this.metrics = connection.getMetrics();
        this.loop = connection.getShard().getLoop();
        this.apiKey = apiKey;
        this.requestClass = requestClass;
        this.requestSizeBytes = requestSizeBytes;
        this.dispatchTimeNanos = loop.getClock().getMonotonicNanos();
    }

    ApiKeys getApiKey() {
        return apiKey;
    }

    long getAgeMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getClock().getMonotonicNanos() - dispatchTimeNanos);
    }

    void setOutcome(Outcome outcome) {
        completionTimeNanos = loop.getClock().getMonotonicNanos();
        this.outcome = outcome;
    }

    /** Returns whether this is a Produce request with a batch that has not reached its partition. */
    boolean isAppending() {
        return requestClass == RequestClass.PRODUCE && !isAppended && outcome == null;
    }

    /** Thread-safe. */
    void markAppended() {
        isAppended = true;
    }

    void setWriteListener(Runnable listener) {
        writeListener = listener;
    }

    void setSuccessorListener(Runnable listener) {
        successorListener = listener;
    }

    RequestClass getRequestClass() {
        return requestClass;
    }

    int getRequestSizeBytes() {
        return requestSizeBytes;
    }

    @Nullable
    Outcome getOutcome() {
        return outcome;
    }

    void notifySuccessorListener() {
        if (successorListener != null) {
            successorListener.run();
        }
    }

    void notifyWriteListener() {
        if (writeListener != null) {
            writeListener.run();
        }
    }

    /** The latency includes the wait behind earlier responses of the connection. */
    void recordLatency() {
        metrics.recordRequest(apiKey, loop.getClock().getMonotonicNanos() - dispatchTimeNanos);
        if (requestClass.carriesRecords()) {
            RecordStage stage = apiKey == ApiKeys.FETCH ? RecordStage.FETCH_RESPONSE : RecordStage.PRODUCE_RESPONSE;
            loop.recordStage(stage, completionTimeNanos);
        }
    }
}
