package io.runflat.replication.repair;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.replication.protocol.ProducerRowRequest;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerLookup;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the {@link ProducerRowRequest} of one connection from the local log. */
public final class ProducerRowService implements ConnectionListener {
    private final Connection connection;
    private final Function<PartitionId, @Nullable PartitionLog> logLookup;
    private boolean hasRequest;
    private boolean closed;

    public ProducerRowService(Connection connection, Function<PartitionId, @Nullable PartitionLog> logLookup) {
        this.connection = connection;
        this.logLookup = logLookup;
    }

    @Override
    public void onMessage(ByteBuf message) {
        checkFormat(!hasRequest, "Connection has a second request for a producer row");
        hasRequest = true;
        ProducerRowRequest request = ProducerRowRequest.readFrom(message);
        PartitionLog log = logLookup.apply(request.partitionId());
        if (log == null || request.producerId() < 0) {
            sendResponse(null);
        } else {
            resumeLookup(request, log, log.createProducerLookup(request.producerId()));
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        closed = true;
    }

    private void resumeLookup(ProducerRowRequest request, PartitionLog log, ProducerLookup lookup) {
        if (closed) {
            return;
        }
        if (!log.equals(logLookup.apply(request.partitionId())) || log.getCommittedOffset() < request.endOffset()) {
            sendResponse(null);
        } else if (lookup.resumeLookup(() -> resumeLookup(request, log, lookup))) {
            sendResponse(lookup.encodeRow(request.endOffset()));
        }
    }

    private void sendResponse(byte @Nullable [] row) {
        ByteBuf message = connection.allocateMessage(Byte.BYTES + (row == null ? 0 : row.length));
        connection.send(ProducerRowRequest.writeResponse(message, row));
    }
}
