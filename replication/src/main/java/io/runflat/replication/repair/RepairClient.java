package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
import org.jspecify.annotations.Nullable;

/** A connection to one peer's {@link RepairService}, with at most one open request. */
final class RepairClient implements ConnectionListener {
    static final long TIMEOUT_MS = 2_000;

    /** {@code batches} is valid only during the call. */
    interface ResponseHandler {
        void onResponse(RepairResponse response, ByteBuf batches);
    }

    private record OpenRequest(ResponseHandler handler, ScheduledTask timeout) {}

    private final int peerId;
    private final PartitionId partitionId;
    private final EventLoop loop;
    private final Connection connection;
    private @Nullable OpenRequest openRequest;
    private boolean closed;

    RepairClient(BrokerInfo peer, PartitionId partitionId, EventLoop loop, Transport transport) {
        this.peerId = peer.id();
        this.partitionId = partitionId;
        this.loop = loop;
        String serviceName = RepairRequest.getServiceName(partitionId.getShardIndex(peer.shardCount()));
        this.connection = transport.connect(peer.internalEndpoint(), serviceName, loop, this);
    }

    boolean isConnectedTo(int brokerId) {
        return !closed && brokerId == peerId;
    }

    /** A timeout or a lost connection yields {@link RepairResponse#UNAVAILABLE}. */
    void requestBatches(long offset, ResponseHandler handler) {
        openRequest = new OpenRequest(handler, loop.scheduleMs(TIMEOUT_MS, this::close));
        ByteBuf message = connection.allocateMessage(RepairRequest.SIZE);
        new RepairRequest(partitionId, offset).writeTo(message);
        connection.send(message);
    }

    void close() {
        closed = true;
        connection.close();
        completeRequest(RepairResponse.UNAVAILABLE, Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void onMessage(ByteBuf message) {
        completeRequest(RepairResponse.readFrom(message), message);
    }

    @Override
    public void onClosed(CloseCause cause) {
        close();
    }

    private void completeRequest(RepairResponse response, ByteBuf batches) {
        OpenRequest request = openRequest;
        openRequest = null;
        if (request != null) {
            request.timeout().cancel();
            request.handler().onResponse(response, batches);
        }
    }
}
