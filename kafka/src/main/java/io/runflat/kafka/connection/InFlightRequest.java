package io.runflat.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.runflat.common.EventLoop;
import io.runflat.common.audit.AuditEvent;
import io.runflat.common.audit.AuditLog;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.audit.AuditedRequest;
import io.runflat.kafka.codec.BodyWriter;
import io.runflat.kafka.codec.RequestDecoder;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.schedule.Workers;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ResourceType;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * A request from its dispatch until its response is written. It is the only {@link RequestContext} that connections
 * create, and it adds what Produce and Fetch need.
 */
public final class InFlightRequest implements RequestContext, Permissions.DenialListener {
    private final ClientConnection connection;
    private final RequestHeaderData header;
    private final ByteBuf frame;
    private final IntArrayList recordRanges;
    private final QueuedResponse queuedResponse;
    private final Responder responder;
    private final boolean large;
    private final long readTimeNanos;
    private final ArrivalInterval arrival;
    private final long idleTimeNanos;

    private final long minSendTimeNanos;

    /** Null if the request is not audited, and once it is recorded. */
    private @Nullable AuditedRequest audit;

    /** The thread that is running a step of {@link #runOnWorker}. */
    private volatile @Nullable Thread workerThread;

    /** One flow for all steps, so that the fair queue learns their cost. */
    private volatile @Nullable Executor patternFlow;

    InFlightRequest(
            ClientConnection connection,
            RequestDecoder.DecodedRequest decoded,
            ByteBuf frame,
            QueuedResponse queuedResponse,
            Responder responder,
            boolean large) {
        this.connection = connection;
        this.header = decoded.header();
        this.frame = frame;
        this.recordRanges = decoded.recordRanges();
        this.queuedResponse = queuedResponse;
        this.responder = responder;
        this.large = large;
        this.readTimeNanos = connection.getLastReadNanos();
        this.arrival = connection.getArrivals().getArrival();
        this.idleTimeNanos = connection.getIdleTimeNanos();

        this.minSendTimeNanos = connection.getMinSendTimeNanos();
        if (connection
                .getAuditSelector()
                .selectRequest(decoded.api().key(), decoded.body(), connection.hasJoinedGroup())) {
            this.audit = new AuditedRequest(
                    connection.getAuditSelector(), connection.createCaller(header.clientId()), decoded.body());
        }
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

    public int getRecordsCount() {
        return recordRanges.size() / 2;
    }

    public int getRecordsLength(int ordinal) {
        return recordRanges.getInt(2 * ordinal + 1);
    }

    /** The Produce handler calls this once, on any thread. The connection releases the frames of other APIs. */
    public void releaseFrame() {
        connection.releaseFrame(frame);
    }

    /** Records that all batches of a Produce request have reached their partitions. Thread-safe. */
    public void markAppended() {
        queuedResponse.markAppended();
    }

    /** Runs {@code listener} on the connection's loop when the response leaves the queue. Call it before completing. */
    public void setWriteListener(Runnable listener) {
        queuedResponse.setWriteListener(listener);
    }

    /** Runs {@code listener} on the connection's loop when a later request starts to wait for this Fetch's response. */
    public void setSuccessorListener(Runnable listener) {
        queuedResponse.setSuccessorListener(listener);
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
    public RequestOrigin getOrigin() {
        return new RequestOrigin(
                readTimeNanos,
                arrival,
                idleTimeNanos,
                minSendTimeNanos,
                connection.getConnectionId(),
                connection.getChannel()::isOpen,
                () -> responder.probeClient(readTimeNanos),
                connection.createCaller(header.clientId()));
    }

    @Override
    public Object getConnectionKey() {
        return connection.getConnectionKey();
    }

    @Override
    public Permissions getPermissions() {
        Permissions permissions = connection.getSession().getPermissions();
        if (permissions.isRevoked()) {
            responder.recordRevocation();
        }
        return permissions.withDenialListener(this);
    }

    @Override
    public void onDenial(AclOperation operation, ResourceType type, String name) {
        AuditLog.recordAttempt(new AuditEvent("denial", connection.createCaller(header.clientId()))
                .addField("api", queuedResponse.getApiKey().name)
                .addField("outcome", "denied")
                .addField("operation", operation)
                .addField("resourceType", type)
                .addField("resource", name));
    }

    /** Charges a Produce request to its quota, and returns the response's {@code throttle_time_ms}. */
    public int chargeProduceQuota() {
        return connection
                .getSession()
                .chargeQuota(QuotaKey.Type.PRODUCER_BYTE_RATE, getClientId(), queuedResponse.getRequestSizeBytes());
    }

    /** Attributes the bytes of record batches to this request's client ID and user. */
    public void recordClientTraffic(int producedBytes, int fetchedBytes) {
        String principal = connection.getSession().getPrincipal();
        connection.getMetrics().getTraffic().recordClient(getClientId(), principal, producedBytes, fetchedBytes);
    }

    /** Charges the records of a Fetch response to their quota, and returns its {@code throttle_time_ms}. */
    public int chargeFetchQuota(int recordBytes) {
        connection.getMetrics().recordFetchedBytes(recordBytes);
        recordClientTraffic(0, recordBytes);
        return connection.getSession().chargeQuota(QuotaKey.Type.CONSUMER_BYTE_RATE, getClientId(), recordBytes);
    }

    @Override
    public EventLoop getLoop() {
        return connection.getShard().getLoop();
    }

    @Override
    public void runStep(Runnable step) {
        responder.runStep(step);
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
    public void runOnPatternWorker(Runnable step) {
        if (patternFlow == null) {
            patternFlow = connection.getWorkers().createFlow(Workers.Kind.PATTERN);
        }
        patternFlow.execute(() -> runStep(step));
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
        return responder.tryReserveHeap(byteCount);
    }

    @Override
    public boolean tryReserveResult(long byteCount) {
        return responder.getHeap().tryReserveResult(byteCount);
    }

    @Override
    public void releaseResult(long byteCount) {
        responder.getHeap().releaseResult(byteCount);
    }

    @Override
    public boolean cancelIfClosed() {
        if (connection.getChannel().isOpen()) {
            return false;
        }
        closeConnection("the client has closed the connection");
        return true;
    }

    @Override
    public void releaseRequestHeap() {
        header.setClientId(null);
        responder.releaseRequestHeap();
    }

    @Override
    public void setCloseListener(Runnable listener) {
        ChannelFuture closeFuture = connection.getChannel().closeFuture();
        ChannelFutureListener closeListener = _ -> listener.run();
        setWriteListener(() -> closeFuture.removeListener(closeListener));
        closeFuture.addListener(closeListener);
    }

    @Override
    public void sendResponse(ApiMessage response) {
        if (queuedResponse.getRequestClass().carriesRecords()) {
            responder.encodeResponse(response, null);
        } else if (RequestClass.changesOffsets(queuedResponse.getApiKey())
                && !connection.getArrivalBarrier().hasReached(arrival.latestNanos())) {
            connection
                    .getArrivalBarrier()
                    .runAfterPolls(arrival.latestNanos(), () -> runOnWorker(() -> sendResponse(response)));
        } else if (large && !isOnWorker()) {
            runOnWorker(() -> sendResponse(response));
        } else {
            if (audit != null) {
                audit.recordResponse(response);
                audit = null;
            }
            new ResponseAdmission(connection, responder).admitResponse(response, isOnWorker());
        }
    }

    @Override
    public void sendEncodedResponse(byte[] body) {
        new ResponseAdmission(connection, responder).admitEncodedResponse(body);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isOnWorker() {
        return workerThread == Thread.currentThread();
    }

    /** Completes a request that carries records, so its response waits for no memory. */
    public void writeResponse(BodyWriter body) {
        responder.writeBody(body, null);
    }

    /** Closes the connection after the response of a later {@link #sendResponse}, which may wait for memory. */
    public void closeAfterResponse(String reason) {
        responder.closeAfterResponse(reason);
    }

    /** Completes the request and then closes the connection. */
    void sendLastResponse(ApiMessage response, String closeReason) {
        responder.encodeResponse(response, closeReason);
    }

    /** Completes a SASL token that arrived without a Kafka header. */
    void sendRawToken(byte[] token) {
        responder.sendFrame(connection
                .getChannel()
                .alloc()
                .directBuffer()
                .writeInt(token.length)
                .writeBytes(token));
    }

    /** Completes a Produce request with {@code acks=0}. */
    public void omitResponse() {
        responder.omitResponse();
    }

    @Override
    public ClientSoftware getClientSoftware() {
        return ClientSoftware.getSoftware(connection.getChannel());
    }

    @Override
    public boolean hasJoinedGroup() {
        return connection.hasJoinedGroup();
    }

    @Override
    public void closeConnection(String reason) {
        if (audit != null) {
            audit.recordRefusal(reason);
            audit = null;
        }
        responder.closeConnection(reason);
    }

    @Override
    public String toString() {
        return responder.toString();
    }
}
