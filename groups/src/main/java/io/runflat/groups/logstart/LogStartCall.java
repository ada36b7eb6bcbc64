package io.runflat.groups.logstart;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.Map;
import java.util.function.Consumer;

/** One {@link LogStartQuery} on its own connection. A failure or a timeout yields an empty result. */
final class LogStartCall implements ConnectionListener {
    private static final long TIMEOUT_MS = 2_000;

    private final Consumer<Map<PartitionId, Long>> callback;
    private final Connection connection;
    private final ScheduledTask timeout;

    LogStartCall(BrokerInfo leader, Transport transport, EventLoop loop, Consumer<Map<PartitionId, Long>> callback) {
        this.callback = callback;
        this.connection = transport.connect(leader.internalEndpoint(), LogStartQuery.SERVICE_NAME, loop, this);
        this.timeout = loop.scheduleMs(TIMEOUT_MS, () -> completeCall(Map.of()));
    }

    void sendQuery(LogStartQuery query) {
        ByteBuf message = connection.allocateMessage(0);
        LogStartQuery.CODEC.encode(query, message);
        connection.send(message);
    }

    @Override
    public void onMessage(ByteBuf message) {
        completeCall(LogStartQuery.Response.CODEC.decode(message).startOffsets());
    }

    @Override
    public void onClosed(CloseCause cause) {
        completeCall(Map.of());
    }

    private void completeCall(Map<PartitionId, Long> startOffsets) {
        timeout.cancel();
        connection.close();
        callback.accept(startOffsets);
    }
}
