package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.replication.protocol.RepairRequest;
import io.runflat.replication.protocol.RepairResponse;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.WorkClass;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the repair and backfill requests of one connection, whatever the role of the local replica. */
public final class RepairService implements ConnectionListener {
    private final Connection connection;
    private final Function<PartitionId, @Nullable PartitionLog> logLookup;
    private boolean responsePending;

    public RepairService(
            EventLoop loop, Connection connection, Function<PartitionId, @Nullable PartitionLog> logLookup) {
        this.connection = connection;
        this.logLookup = logLookup;
    }

    @Override
    public void onMessage(ByteBuf message) {
        RepairRequest request = RepairRequest.readFrom(message, connection.getProtocolVersion());
        if (responsePending) {
            throw new MalformedDataException("Repair request " + request + " arrived before the previous response");
        }
        PartitionLog log = logLookup.apply(request.partitionId());
        if (log == null) {
            sendResponse(RepairResponse.createUnavailable(request.offset()));
            return;
        }
        long offset = request.anchorOffset() > request.offset()
                ? Math.max(request.offset(), log.getRanges().findRangeStart(request.anchorOffset()))
                : request.offset();
        responsePending = true;
        log.getRanges().readRange(offset, request.endOffset(), WorkClass.BACKFILL, data -> {
            responsePending = false;
            int leaderEpoch = data instanceof RangeData.Records records
                    ? log.getEpochHistory().findEpochOfOffset(records.range().startOffset())
                    : LogPosition.NO_EPOCH;
            sendResponse(new RepairResponse(log.getStartOffset(), offset, leaderEpoch, data));
        });
    }

    @Override
    public void onClosed(CloseCause cause) {}

    private void sendResponse(RepairResponse response) {
        int dataBytes = response.data() instanceof RangeData.Records records
                ? records.data().readableBytes()
                : 0;
        ByteBuf message = connection.allocateMessage(RepairResponse.MAX_HEADER_SIZE + dataBytes);
        response.writeTo(message, connection.getProtocolVersion());
        connection.send(message);
    }
}
