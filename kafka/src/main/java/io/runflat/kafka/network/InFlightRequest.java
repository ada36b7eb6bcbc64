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
import java.util.concurrent.Executor;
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

    /** The heap of a response's objects and serialization cache, per encoded byte. */
    private static final int RESPONSE_HEAP_FACTOR = 4;

    private static final int MAX_RESPONSE_BYTES = 64 << 20;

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
                admitResponse(body);
            }
        }
    }

    @Override
    public void sendEncodedResponse(byte[] body) {
        Runnable sendCopy = () -> {
            ByteBuf response = ResponseEncoder.copyFrame(
                    connection.getChannel().alloc(), header.correlationId(), apiKey, getVersion(), body);
            completeRequest(new Outcome(List.of(response), response.readableBytes(), null));
        };
        if (body.length <= ResponseQueue.MAX_SMALL_RESPONSE_BYTES) {
            sendCopy.run();
        } else if (hasResponseMemory() || tryReserveHeap(body.length)) {
            Executor flow = connection
                    .getWorkers()
                    .createBackgroundFlow(connection.getShard().getIndex());
            runWithResponseMemory(flow, new MemoryWait(), () -> {
                sendCopy.run();
                // Writing in this task makes the write count toward the flow's share of the loop.
                connection.getResponseQueue().writeResponses();
            });
        } else {
            refuseResponse(body.length);
        }
    }

    /** A large response is encoded on a worker and only while its pool has room, which bounds the excess. */
    private void admitResponse(MeasuredBody body) {
        int sizeBytes = body.size().totalSize();
        if (sizeBytes < 0 || sizeBytes > MAX_RESPONSE_BYTES) {
            closeConnection("the response to " + this + " exceeds " + MAX_RESPONSE_BYTES + " bytes");
        } else if (sizeBytes <= ResponseQueue.MAX_SMALL_RESPONSE_BYTES || (isOnWorker() && hasResponseMemory())) {
            encodeBody(body, 0, null);
        } else if (tryReserveHeap((long) RESPONSE_HEAP_FACTOR * sizeBytes)) {
            // The serialization cache has a copy of every string, so it is not kept during the wait.
            ApiMessage response = body.body();
            runWithResponseMemory(
                    connection.getWorkerFlow(), new MemoryWait(), () -> encodeResponse(response, 0, null));
        } else {
            refuseResponse(sizeBytes);
        }
    }

    private void refuseResponse(int sizeBytes) {
        closeConnection("the memory pool " + requestClass.getHeapPool() + " has no room for a response of " + sizeBytes
                + " bytes to " + this);
    }

    private void runWithResponseMemory(Executor flow, MemoryWait wait, Runnable step) {
        flow.execute(() -> {
            if (!connection.getChannel().isOpen()) {
                omitResponse();
            } else if (hasResponseMemory()) {
                runStep(step);
            } else if (wait.hasTimedOut()) {
                closeConnection("the response to " + this + " waited " + MemoryWait.TIMEOUT_MS
                        + " ms for the memory pool " + requestClass.getResponsePool());
            } else {
                CodeProbes.recordHit("kafka.response_memory_exhausted");
                getLoop().scheduleMs(wait.takeDelayMs(), () -> runWithResponseMemory(flow, wait, step));
            }
        });
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isOnWorker() {
        return workerThread == Thread.currentThread();
    }

    private boolean hasResponseMemory() {
        return !connection.getMemory().getBudget(requestClass.getResponsePool()).isExhausted();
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

    private void encodeResponse(ApiMessage response, int smallRangeBytes, @Nullable String closeReason) {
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

    private void encodeBody(MeasuredBody body, int smallRangeBytes, @Nullable String closeReason) {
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
