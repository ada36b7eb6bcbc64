package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.replication.protocol.RepairRequest;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers the repair requests of one connection, whatever the role of the local replica. A response is the log's start
 * offset, followed by batches from the requested offset or from that start offset.
 */
public final class RepairService implements ConnectionListener {
    private static final int MAX_RESPONSE_BYTES = 4 * 1024 * 1024;
    private static final long READ_POLL_INTERVAL_MS = 10;

    private final EventLoop loop;
    private final Connection connection;
    private final Function<PartitionId, @Nullable PartitionLog> logLookup;
    private boolean closed;

    public RepairService(
            EventLoop loop, Connection connection, Function<PartitionId, @Nullable PartitionLog> logLookup) {
        this.loop = loop;
        this.connection = connection;
        this.logLookup = logLookup;
    }

    @Override
    public void onMessage(ByteBuf message) {
        serveRequest(RepairRequest.readFrom(message), RangeRepairer.TIMEOUT_MS);
    }

    private void serveRequest(RepairRequest request, long remainingMs) {
        PartitionLog log = logLookup.apply(request.partitionId());
        ByteBuf response = connection.allocateMessage(Long.BYTES).writeLong(log == null ? 0 : log.getStartOffset());
        ReadStatus status = ReadStatus.FAILED;
        if (log != null) {
            // The range starts at a batch boundary, which may be below a start offset that is inside that batch.
            long offset = Math.max(request.startOffset(), log.getStartOffset());
            if (offset < log.getEndOffset()) {
                status = log.read(offset, log.getEndOffset(), MAX_RESPONSE_BYTES, true, response::writeBytes);
            }
        }
        if (status == ReadStatus.PENDING && remainingMs > 0 && !closed) {
            response.release();
            loop.scheduleMs(READ_POLL_INTERVAL_MS, () -> serveRequest(request, remainingMs - READ_POLL_INTERVAL_MS));
        } else {
            connection.send(response);
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        closed = true;
    }
}
