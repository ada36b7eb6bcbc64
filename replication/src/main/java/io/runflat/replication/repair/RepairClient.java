package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.RepairRequest;
import io.runflat.replication.protocol.RepairResponse;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.Transport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection to one peer's {@link RepairService}, with at most one open request. */
final class RepairClient implements ConnectionListener {

    private record OpenRequest(RepairRequest request, Consumer<RepairResponse> handler, ScheduledTask timeout) {}

    private final int peerId;

    private final EventLoop loop;
    private final Connection connection;
    private @Nullable OpenRequest openRequest;
    private boolean connected;
    private boolean closed;

    RepairClient(BrokerInfo peer, PartitionId partitionId, EventLoop loop, Transport transport) {
        this.peerId = peer.id();

        this.loop = loop;
        String serviceName = RepairRequest.getServiceName(partitionId.getShardIndex(peer.shardCount()));
        this.connection = transport.connect(peer.internalEndpoint(), serviceName, loop, this);
    }

    boolean isConnectedTo(int brokerId) {
        return !closed && brokerId == peerId;
    }

    /** A timeout or a lost connection yields an unavailable response. The response is valid only during the call. */
    void sendRequest(RepairRequest request, long timeoutMs, Consumer<RepairResponse> handler) {
        openRequest = new OpenRequest(request, handler, loop.scheduleMs(timeoutMs, this::close));
        sendOpenRequest();
    }

    void close() {
        closed = true;
        connection.close();
        completeRequest(request -> RepairResponse.createUnavailable(request.offset()));
    }

    @Override
    public void onConnected() {
        connected = true;
        sendOpenRequest();
    }

    @Override
    public void onMessage(ByteBuf message) {
        completeRequest(request -> RepairResponse.readFrom(message, request, connection.getProtocolVersion()));
    }

    @Override
    public void onClosed(CloseCause cause) {
        close();
    }

    /** The encoding depends on the protocol version, which is known only once the peer has accepted the connection. */
    private void sendOpenRequest() {
        if (connected && openRequest != null) {
            ByteBuf message = connection.allocateMessage(RepairRequest.MAX_SIZE);
            openRequest.request().writeTo(message, connection.getProtocolVersion());
            connection.send(message);
        }
    }

    private void completeRequest(Function<RepairRequest, RepairResponse> responseSource) {
        OpenRequest open = openRequest;
        if (open != null) {
            RepairResponse response = responseSource.apply(open.request());
            openRequest = null;
            open.timeout().cancel();
            open.handler().accept(response);
        }
    }
}
