package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.ExpiryRequest;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.function.LongConsumer;

/** Sends one {@link ExpiryRequest} to one peer. */
final class ExpiryQuery implements ConnectionListener {
    private static final long TIMEOUT_MS = 2_000;

    private final ExpiryRequest request;
    private final LongConsumer callback;
    private final Connection connection;
    private final ScheduledTask timeout;
    private boolean completed;

    /** {@code callback} receives the peer's expired offset, or 0 without a response. */
    ExpiryQuery(Transport transport, EventLoop loop, BrokerInfo peer, ExpiryRequest request, LongConsumer callback) {
        this.request = request;
        this.callback = callback;
        String serviceName = ExpiryRequest.getServiceName(request.partitionId().getShardIndex(peer.shardCount()));
        this.connection = transport.connect(peer.internalEndpoint(), serviceName, loop, this);
        this.timeout = loop.scheduleMs(TIMEOUT_MS, () -> completeQuery(0));
    }

    @Override
    public void onConnected() {
        ByteBuf message = connection.allocateMessage(ExpiryRequest.SIZE);
        request.writeTo(message);
        connection.send(message);
    }

    @Override
    public void onMessage(ByteBuf message) {
        completeQuery(ExpiryRequest.readResponse(message));
    }

    @Override
    public void onClosed(CloseCause cause) {
        completeQuery(0);
    }

    private void completeQuery(long expiredOffset) {
        if (!completed) {
            completed = true;
            timeout.cancel();
            connection.close();
            callback.accept(expiredOffset);
        }
    }
}
