package io.runflat.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.kafka.codec.BodyWriter;
import io.runflat.kafka.codec.ResponseEncoder;
import io.runflat.kafka.codec.ResponseEncoder.MeasuredBody;
import io.runflat.kafka.codec.ThrottleTimes;
import io.runflat.kafka.connection.QueuedResponse.Outcome;
import io.runflat.kafka.memory.RequestHeap;
import java.util.List;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes the response to one request and completes its {@link QueuedResponse}, once and on any thread. */
final class Responder {
    private static final Logger LOG = LoggerFactory.getLogger(Responder.class);
    private static final String REVOCATION_REASON = "the session's credential was deleted during a request";

    private final ClientConnection connection;
    private final RequestHeaderData header;
    private final RequestHeap heap;
    private final ResponseQueue responses;
    private final QueuedResponse queuedResponse;
    private volatile boolean isRevoked;
    private volatile @Nullable String defaultCloseReason;

    Responder(
            ClientConnection connection,
            RequestHeaderData header,
            RequestHeap heap,
            ResponseQueue responses,
            QueuedResponse queuedResponse) {
        this.connection = connection;
        this.header = header;
        this.heap = heap;
        this.responses = responses;
        this.queuedResponse = queuedResponse;
    }

    RequestClass getRequestClass() {
        return queuedResponse.getRequestClass();
    }

    /** The reservation ends when the request completes. */
    boolean tryReserveHeap(long byteCount) {
        return heap.tryReserveBytes(byteCount);
    }

    RequestHeap getHeap() {
        return heap;
    }

    /** See {@link ResponseQueue#probeClient}. */
    boolean probeClient(long readTimeNanos) {
        return responses.probeClient(queuedResponse, readTimeNanos);
    }

    void releaseRequestHeap() {
        heap.releaseRequestBytes();
    }

    /**
     * Replaces the response with a close. Its denials would be wrong for a user who can log in with another credential.
     */
    void recordRevocation() {
        if (!isRevoked) {
            isRevoked = true;
            connection.getSession().recordRejectedRequest(queuedResponse.getApiKey().name, REVOCATION_REASON);
        }
    }

    /** Closes the connection if {@code step} throws. */
    void runStep(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            CodeProbes.recordHit("kafka.handler_failed");
            LOG.error("The handler of {} failed; report this as a bug", this, e);
            // The failed step may have started work that still completes the request.
            heap.releaseBytes();
            connection.getShard().getLoop().execute(() -> connection.closeChannel(e.toString()));
        }
    }

    /** Must precede the response. */
    void closeAfterResponse(String reason) {
        defaultCloseReason = reason;
    }

    void encodeResponse(ApiMessage response, @Nullable String closeReason) {
        MeasuredBody body = measureBody(response);
        if (body != null) {
            writeBody(body, closeReason);
        }
    }

    /** Returns null after closing the connection. */
    @Nullable
    MeasuredBody measureBody(ApiMessage response) {
        try {
            int throttleTimeMs = connection.getSession().getRequestThrottleMs();
            // ApiVersions is exempt, and may be answered in another version than that of its header.
            if (throttleTimeMs > 0 && queuedResponse.getApiKey() != ApiKeys.API_VERSIONS) {
                ThrottleTimes.setThrottleTime(response, header.requestApiVersion(), throttleTimeMs);
            }
            return MeasuredBody.measureBody(response, header.requestApiVersion());
        } catch (RuntimeException e) {
            closeConnection("cannot encode the response to " + this + ": " + e);
            return null;
        }
    }

    void writeBody(BodyWriter body, @Nullable String closeReason) {
        if (isRevoked) {
            closeConnection(REVOCATION_REASON);
            return;
        }
        List<ByteBuf> segments;
        try {
            segments = ResponseEncoder.writeFrame(
                    connection.getChannel().alloc(),
                    header.correlationId(),
                    queuedResponse.getApiKey(),
                    header.requestApiVersion(),
                    body);
        } catch (RuntimeException e) {
            closeConnection("cannot encode the response to " + this + ": " + e);
            return;
        }
        completeRequest(new Outcome(
                segments,
                Integer.BYTES + segments.getFirst().getInt(0),
                closeReason == null ? defaultCloseReason : closeReason));
    }

    void sendEncodedBody(byte[] body) {
        if (isRevoked) {
            closeConnection(REVOCATION_REASON);
            return;
        }
        ByteBuf frame = ResponseEncoder.copyFrame(
                connection.getChannel().alloc(),
                header.correlationId(),
                queuedResponse.getApiKey(),
                header.requestApiVersion(),
                body);
        int throttleTimeMs = connection.getSession().getRequestThrottleMs();
        if (throttleTimeMs > 0) {
            ThrottleTimes.setThrottleTime(
                    frame, body.length, queuedResponse.getApiKey(), header.requestApiVersion(), throttleTimeMs);
        }
        sendFrame(frame);
    }

    void sendFrame(ByteBuf frame) {
        completeRequest(new Outcome(List.of(frame), frame.readableBytes(), null));
    }

    void omitResponse() {
        completeRequest(new Outcome(List.of(), 0, null));
    }

    /** Closes the connection after the earlier responses. */
    void closeConnection(String reason) {
        completeRequest(new Outcome(List.of(), 0, reason));
    }

    /** Writes the completed responses without waiting for the scheduled write. Only on the connection's loop. */
    void writeResponses() {
        responses.writeResponses();
    }

    @Override
    public String toString() {
        return ApiKeys.forId(header.requestApiKey()).name + " v" + header.requestApiVersion();
    }

    private void completeRequest(Outcome outcome) {
        heap.releaseBytes();
        responses.completeResponse(queuedResponse, outcome);
    }
}
