package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.Transport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection to one peer's {@link RangeService}, with at most one open request. */
final class RangeClient implements ConnectionListener {

    private record OpenRequest(
            RangeRequest request, Consumer<RangeResponse> handler, long timeoutMs, ScheduledTask timeout) {}

    private final int peerId;

    private final EventLoop loop;
    private final Connection connection;
    private @Nullable OpenRequest openRequest;
    private boolean connected;
    private boolean closed;

    RangeClient(BrokerInfo peer, PartitionId partitionId, EventLoop loop, Transport transport) {
        this.peerId = peer.id();

        this.loop = loop;
        String serviceName = RangeRequest.getServiceName(partitionId.getShardIndex(peer.shardCount()));
        this.connection = transport.connect(peer.internalEndpoint(), serviceName, loop, this);
    }

    boolean isConnectedTo(int brokerId) {
        return !closed && brokerId == peerId;
    }

    /**
     * {@code timeoutMs} without a received byte, or a lost connection, yields an unavailable response. The response is
     * valid only during the call.
     */
    void sendRequest(RangeRequest request, long timeoutMs, Consumer<RangeResponse> handler) {
        startTimeout(request, timeoutMs, handler);
        sendOpenRequest();
    }

    void close() {
        closed = true;
        connection.close();
        completeRequest(request -> RangeResponse.createUnavailable(request.offset()));
    }

    @Override
    public void onConnected() {
        connected = true;
        sendOpenRequest();
    }

    @Override
    public void onMessage(ByteBuf message) {
        completeRequest(request -> RangeResponse.readFrom(message, request));
    }

    @Override
    public void onPartialMessage() {
        OpenRequest open = openRequest;
        if (open != null) {
            open.timeout().cancel();
            startTimeout(open.request(), open.timeoutMs(), open.handler());
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        close();
    }

    private void startTimeout(RangeRequest request, long timeoutMs, Consumer<RangeResponse> handler) {
        openRequest = new OpenRequest(request, handler, timeoutMs, loop.scheduleMs(timeoutMs, this::close));
    }

    /** The encoding depends on the protocol version, which is known only once the peer has accepted the connection. */
    private void sendOpenRequest() {
        if (connected && openRequest != null) {
            ByteBuf message = connection.allocateMessage(RangeRequest.MAX_SIZE);
            openRequest.request().writeTo(message);
            connection.send(message);
        }
    }

    private void completeRequest(Function<RangeRequest, RangeResponse> responseSource) {
        OpenRequest open = openRequest;
        if (open != null) {
            RangeResponse response = responseSource.apply(open.request());
            openRequest = null;
            open.timeout().cancel();
            open.handler().accept(response);
        }
    }
}
