package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Clock;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.Partition;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.Shard;
import io.runflat.replication.protocol.ForwardingMessages;
import io.runflat.replication.protocol.ForwardingMessages.Conditions;
import io.runflat.replication.protocol.ForwardingMessages.Request;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;

/** Appends the batches of one peer's {@link BatchForwarder}. Owned by the shard's event loop. */
public final class ForwardingService implements ConnectionListener {
    /** Below the timeout after which the peer closes the connection. */
    private static final int APPEND_TIMEOUT_MS = BatchForwarder.TIMEOUT_MS * 2 / 3;

    private final Shard shard;
    private final Clock clock;
    private final Connection connection;
    private final RejectionHistory rejections = new RejectionHistory();

    public ForwardingService(Shard shard, Connection connection) {
        this.shard = shard;
        this.clock = shard.getLoop().getClock();
        this.connection = connection;
    }

    @Override
    public void onMessage(ByteBuf message) {

        if (ForwardingMessages.readProbeFlag(message)) {
            connection.send(connection
                    .allocateMessage(1 + Long.BYTES)
                    .writeBoolean(/* isProbe= */ true)
                    .writeLong(clock.getMonotonicMs()));
            return;
        }
        Conditions conditions = Conditions.readFrom(message);
        Request request = Request.readFrom(message);
        AppendCallback callback = new ForwardedAppend(request, conditions, connection, rejections, clock);
        int index = message.readerIndex();
        Partition partition = shard.findPartition(request.partitionId());
        if (partition == null) {
            shard.redirectAppend(request.partitionId(), message, index, message.readableBytes(), callback);
        } else {
            partition.append(message, index, message.readableBytes(), APPEND_TIMEOUT_MS, callback);
        }
    }

    @Override
    public void onClosed(CloseCause cause) {}
}
