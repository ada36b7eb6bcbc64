package io.runflat.simulator.client;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

/** A client's connection to one broker. It checks the framing and the order of responses, and closes at a timeout. */
final class KafkaConnection implements ConnectionListener {
    private record Request(
            ApiKeys key, short version, int correlationId, long deadlineMs, Consumer<@Nullable ApiMessage> callback) {}

    private final SimulationScheduler scheduler;
    private final Connection connection;
    private final long id;
    private final Consumer<KafkaConnection> closeListener;
    private final Deque<Request> requests = new ArrayDeque<>();
    private final ByteBuf input = Unpooled.buffer();
    private int nextCorrelationId;
    private boolean timeoutCheckScheduled;
    private boolean established;
    private boolean ready;
    private boolean closed;

    /** {@code closeListener} runs before the callbacks of the pending requests. */
    KafkaConnection(SimulatedCluster cluster, int brokerId, Consumer<KafkaConnection> closeListener) {
        this.scheduler = cluster.getScheduler();
        this.id = cluster.allocateConnectionId();
        this.closeListener = closeListener;
        this.connection = cluster.connectClient(brokerId, this);
    }

    long getId() {
        return id;
    }

    /** Returns whether the broker has ever accepted this connection. */
    boolean isEstablished() {
        return established;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isReady() {
        return ready;
    }

    void markReady() {
        ready = true;
    }

    boolean isIdle() {
        return established && requests.isEmpty();
    }

    /** {@code callback} receives null if the connection closes first. */
    void sendRequest(ApiMessage body, short version, int timeoutMs, Consumer<@Nullable ApiMessage> callback) {
        ApiKeys key = ApiKeys.forId(body.apiKey());
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(key.id)
                .setRequestApiVersion(version)
                .setCorrelationId(nextCorrelationId++);
        requests.add(new Request(key, version, header.correlationId(), scheduler.getNowMs() + timeoutMs, callback));
        ByteBuffer payload = RequestUtils.serialize(header, key.requestHeaderVersion(version), body, version);
        connection.send(connection
                .allocateMessage(Integer.BYTES + payload.remaining())
                .writeInt(payload.remaining())
                .writeBytes(payload));
        checkTimeout();
    }

    void close() {
        if (!closed) {
            closed = true;
            connection.close();
            closeListener.accept(this);
            while (!requests.isEmpty()) {
                requests.remove().callback().accept(null);
            }
        }
    }

    @Override
    public void onConnected() {
        established = true;
    }

    @Override
    public void onMessage(ByteBuf message) {
        if (!message.isReadable()) {
            // The broker has shut down its output.
            close();
            return;
        }
        input.writeBytes(message);
        while (!closed
                && input.readableBytes() >= Integer.BYTES
                && input.readableBytes() >= Integer.BYTES + input.getInt(input.readerIndex())) {
            handleResponse(ByteBuffer.wrap(ByteBufUtil.getBytes(input.readSlice(input.readInt()))));
        }
        input.discardReadBytes();
    }

    @Override
    public void onClosed(CloseCause cause) {
        close();
    }

    private void handleResponse(ByteBuffer frame) {
        Request request = requests.remove();
        ResponseHeader header = ResponseHeader.parse(frame, request.key().responseHeaderVersion(request.version()));
        ApiMessage body = request.key().messageType.newResponse();
        checkPromise(
                header.correlationId() == request.correlationId(),
                "Protocol: expected correlation ID %d, but got %d",
                request.correlationId(),
                header.correlationId());
        body.read(new ByteBufferAccessor(frame), request.version());
        checkPromise(!frame.hasRemaining(), "Protocol: a %s response has trailing bytes", request.key());
        request.callback().accept(body);
    }

    private void checkTimeout() {
        Request oldest = requests.peek();
        if (oldest == null || timeoutCheckScheduled) {
            return;
        }
        timeoutCheckScheduled = true;
        scheduler.scheduleMs(oldest.deadlineMs() - scheduler.getNowMs(), () -> {
            timeoutCheckScheduled = false;
            if (!requests.isEmpty() && requests.element().deadlineMs() <= scheduler.getNowMs()) {
                close();
            }
            checkTimeout();
        });
    }
}
