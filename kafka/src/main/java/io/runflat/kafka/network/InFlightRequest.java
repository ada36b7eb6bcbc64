package io.runflat.kafka.network;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.RecordStage;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.network.ResponseEncoder.MeasuredBody;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.metadata.security.QuotaKey;
import java.net.SocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A request from its dispatch until its response is written. It is the only {@link RequestContext} that connections
 * create, and it adds what Produce and Fetch need.
 */
public final class InFlightRequest implements RequestContext {
    /** The frame to write, which may be empty, and the reason to close the connection after it. */
    record Outcome(
            List<ByteBuf> segments, int sizeBytes, @Nullable String closeReason) {}

    private static final Logger LOG = LoggerFactory.getLogger(InFlightRequest.class);

    private final ClientConnection connection;
    private final RequestClass requestClass;
    private final boolean large;
    private final ApiKeys apiKey;
    private final long readTimeNanos;
    private final long dispatchTimeNanos;
    private final RequestHeaderData header;
    private final ByteBuf frame;
    private final int frameSize;
    private final IntArrayList recordRanges;
    private final RequestHeap heap;
    private volatile @Nullable Outcome outcome;

    /** The thread that is running a step of {@link #runOnWorker}. */
    private volatile @Nullable Thread workerThread;

    /** Published by the write of {@link #outcome}. */
    private long completionTimeNanos;

    private @Nullable Runnable writeListener;
    private @Nullable Runnable successorListener;

    InFlightRequest(
            ClientConnection connection,
            RequestDecoder.DecodedRequest decoded,
            RequestClass requestClass,
            ByteBuf frame,
            RequestHeap heap,
            boolean large) {
        this.connection = connection;
        this.requestClass = requestClass;
        this.large = large;
        this.apiKey = decoded.api().key();
        this.dispatchTimeNanos = connection.getShard().getLoop().getClock().getMonotonicNanos();
        this.readTimeNanos = connection.getLastReadNanos();
        this.header = decoded.header();
        this.frame = frame;
        this.frameSize = frame.readableBytes();
        this.recordRanges = decoded.recordRanges();
        this.heap = heap;
    }

    public ClientConnection getConnection() {
        return connection;
    }

    /** The time of the connection's last read before the dispatch. */
    public long getReadTimeNanos() {
        return readTimeNanos;
    }

    /** Returns a Produce request's frame, which is valid until {@link #releaseFrame}. */
    public ByteBuf getFrame() {
        return frame;
    }

    /** The index in the frame of the non-null records field with this {@code ordinal}. */
    public int getRecordsIndex(int ordinal) {
        return frame.readerIndex() + recordRanges.getInt(2 * ordinal);
    }

    public int getRecordsLength(int ordinal) {
        return recordRanges.getInt(2 * ordinal + 1);
    }

    /** The Produce handler calls this once, on any thread. The connection releases the frames of other APIs. */
    public void releaseFrame() {
        connection.releaseFrame(frame);
    }

    /** Runs {@code listener} on the connection's loop when the response leaves the queue. Call it before completing. */
    public void setWriteListener(Runnable listener) {
        writeListener = listener;
    }

    /** Runs {@code listener} on the connection's loop when a later request starts to wait for this Fetch's response. */
    public void setSuccessorListener(Runnable listener) {
        successorListener = listener;
    }

    @Override
    public short getVersion() {
        return header.requestApiVersion();
    }

    @Override
    public String getClientId() {
        return Objects.requireNonNullElse(header.clientId(), "");
    }

    @Override
    public String getListenerName() {
        return connection.getListenerName();
    }

    @Override
    public SocketAddress getRemoteAddress() {
        return connection.getChannel().remoteAddress();
    }

    @Override
    public Permissions getPermissions() {
        return connection.getSession().getPermissions();
    }

    /** Charges a Produce request to its quota, and returns the response's {@code throttle_time_ms}. */
    public int chargeProduceQuota() {
        return connection.getSession().chargeQuota(QuotaKey.Type.PRODUCER_BYTE_RATE, getClientId(), frameSize);
    }

    /** Charges the records of a Fetch response to their quota, and returns its {@code throttle_time_ms}. */
    public int chargeFetchQuota(int recordBytes) {
        connection.getMetrics().recordFetchedBytes(recordBytes);
        return connection.getSession().chargeQuota(QuotaKey.Type.CONSUMER_BYTE_RATE, getClientId(), recordBytes);
    }

    @Override
    public EventLoop getLoop() {
        return connection.getShard().getLoop();
    }

    @Override
    public void runStep(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            CodeProbes.recordHit("kafka.handler_failed");
            LOG.error("The handler of {} failed; report this as a bug", this, e);
            // The failed step may have started work that still completes the request.
            heap.releaseBytes();
            getLoop().execute(() -> connection.closeChannel(e.toString()));
        }
    }

    @Override
    public void runOnWorker(Runnable step) {
        connection.getWorkerFlow().execute(() -> {
            workerThread = Thread.currentThread();
            runStep(step);
            workerThread = null;
        });
    }

    @Override
    public void runOnShard(int shardIndex, Runnable step) {
        connection.getWorkers().createBackgroundFlow(shardIndex).execute(() -> runStep(step));
    }

    @Override
    public void buildResponse(int itemCount, Supplier<ApiMessage> builder) {
        if (isOnWorker() || (!large && itemCount <= MAX_INLINE_ITEM_COUNT)) {
            runStep(() -> sendResponse(builder.get()));
        } else {
            runOnWorker(() -> sendResponse(builder.get()));
        }
    }

    @Override
    public boolean tryReserveHeap(long byteCount) {
        return heap.tryReserveBytes(byteCount);
    }

    @Override
    public void sendResponse(ApiMessage response) {
        if (requestClass.carriesRecords()) {
            sendResponse(response, 0);
        } else if (large && !isOnWorker()) {
            runOnWorker(() -> sendResponse(response));
        } else {
            MeasuredBody body = measureBody(response);
            if (body != null) {
                new ResponseAdmission(this).admitResponse(body);
            }
        }
    }

    @Override
    public void sendEncodedResponse(byte[] body) {
        new ResponseAdmission(this).admitEncodedResponse(body.length, () -> {
            ByteBuf response = ResponseEncoder.copyFrame(
                    connection.getChannel().alloc(), header.correlationId(), apiKey, getVersion(), body);
            completeRequest(new Outcome(List.of(response), response.readableBytes(), null));
        });
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isOnWorker() {
        return workerThread == Thread.currentThread();
    }

    /** {@code smallRangeBytes} is the sum of {@link BufferedRecords#getSmallRangeBytes} over the response. */
    public void sendResponse(ApiMessage response, int smallRangeBytes) {
        encodeResponse(response, smallRangeBytes, null);
    }

    /** Completes the request and then closes the connection. */
    void sendLastResponse(ApiMessage response, String closeReason) {
        encodeResponse(response, 0, closeReason);
    }

    /** Completes a SASL token that arrived without a Kafka header. */
    void sendRawToken(byte[] token) {
        ByteBuf rawFrame = connection
                .getChannel()
                .alloc()
                .directBuffer()
                .writeInt(token.length)
                .writeBytes(token);
        completeRequest(new Outcome(List.of(rawFrame), rawFrame.readableBytes(), null));
    }

    void encodeResponse(ApiMessage response, int smallRangeBytes, @Nullable String closeReason) {
        MeasuredBody body = measureBody(response);
        if (body != null) {
            encodeBody(body, smallRangeBytes, closeReason);
        }
    }

    /** Returns null after closing the connection. */
    private @Nullable MeasuredBody measureBody(ApiMessage response) {
        try {
            return MeasuredBody.measureBody(response, getVersion());
        } catch (RuntimeException e) {
            closeConnection("cannot encode the response to " + this + ": " + e);
            return null;
        }
    }

    void encodeBody(MeasuredBody body, int smallRangeBytes, @Nullable String closeReason) {
        List<ByteBuf> segments;
        try {
            segments = ResponseEncoder.encodeFrame(
                    connection.getChannel().alloc(), header.correlationId(), body, smallRangeBytes);
        } catch (RuntimeException e) {
            closeConnection("cannot encode the response to " + this + ": " + e);
            return;
        }
        completeRequest(
                new Outcome(segments, Integer.BYTES + segments.getFirst().getInt(0), closeReason));
    }

    /** Completes a Produce request with {@code acks=0}. */
    public void omitResponse() {
        completeRequest(new Outcome(List.of(), 0, null));
    }

    @Override
    public ClientSoftware getClientSoftware() {
        return ClientSoftware.getSoftware(connection.getChannel());
    }

    @Override
    public void closeConnection(String reason) {
        completeRequest(new Outcome(List.of(), 0, reason));
    }

    @Override
    public String toString() {
        return ApiKeys.forId(header.requestApiKey()).name + " v" + getVersion();
    }

    RequestClass getRequestClass() {
        return requestClass;
    }

    int getFrameSize() {
        return frameSize;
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

    /** The latency includes the wait behind earlier responses of the connection. */
    void recordLatency() {
        connection.getMetrics().recordRequest(apiKey, getLoop().getClock().getMonotonicNanos() - dispatchTimeNanos);
        if (requestClass.carriesRecords()) {
            RecordStage stage = apiKey == ApiKeys.FETCH ? RecordStage.FETCH_RESPONSE : RecordStage.PRODUCE_RESPONSE;
            getLoop().recordStage(stage, completionTimeNanos);
        }
    }

    void notifyWriteListener() {
        if (writeListener != null) {
            writeListener.run();
        }
    }

    private void completeRequest(Outcome result) {
        checkState(outcome == null, "request completed twice");
        heap.releaseBytes();
        ResponseQueue responses = connection.getResponseQueue();
        responses.addUnsentBytes(requestClass.getResponsePool(), result.sizeBytes());
        completionTimeNanos = getLoop().getClock().getMonotonicNanos();
        outcome = result;
        responses.scheduleWrite();
    }
}
