package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.replication.protocol.RepairRequest;
import io.runflat.replication.protocol.RepairRequest.Purpose;
import io.runflat.replication.protocol.RepairResponse;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the repair and backfill requests of one connection, whatever the role of the local replica. */
public final class RepairService implements ConnectionListener {
    private final ShardContext shard;
    private final Connection connection;
    private final Function<PartitionId, @Nullable PartitionLog> logLookup;
    private boolean responsePending;
    private boolean closed;

    public RepairService(
            ShardContext shard, Connection connection, Function<PartitionId, @Nullable PartitionLog> logLookup) {
        this.shard = shard;
        this.connection = connection;
        this.logLookup = logLookup;
    }

    @Override
    public void onMessage(ByteBuf message) {
        RepairRequest request = RepairRequest.readFrom(message, connection.getProtocolVersion());
        if (responsePending) {
            throw new MalformedDataException("Repair request " + request + " arrived before the previous response");
        }
        responsePending = true;
        shard.waitForThrottle(
                shard.getLeaderThrottle(),
                () -> !closed && request.purpose() == Purpose.THROTTLED,
                () -> readRange(request));
    }

    private void readRange(RepairRequest request) {
        PartitionLog log = logLookup.apply(request.partitionId());
        if (log == null || closed) {
            sendResponse(request, RepairResponse.createUnavailable(request.offset()));
            return;
        }
        long offset = request.anchorOffset() > request.offset()
                ? Math.max(request.offset(), log.getRanges().findRangeStart(request.anchorOffset()))
                : request.offset();
        RangeEncoding encoding = connection.getProtocolVersion() == 1 ? RangeEncoding.BATCHES : RangeEncoding.STORED;
        log.getRanges()
                .readRange(
                        offset, request.endOffset(), encoding, request.purpose().getWorkClass(), data -> {
                            int leaderEpoch = data instanceof RangeData.Records records
                                    ? log.getEpochHistory()
                                            .findEpochOfOffset(records.range().startOffset())
                                    : LogPosition.NO_EPOCH;
                            sendResponse(request, new RepairResponse(log.getStartOffset(), offset, leaderEpoch, data));
                        });
    }

    @Override
    public void onClosed(CloseCause cause) {
        closed = true;
    }

    private void sendResponse(RepairRequest request, RepairResponse response) {
        responsePending = false;
        if (request.purpose() == Purpose.THROTTLED) {
            shard.getLeaderThrottle().chargeBytes(response.getDataBytes());
        }
        ByteBuf message = connection.allocateMessage(RepairResponse.MAX_HEADER_SIZE + response.getDataBytes());
        response.writeTo(message, connection.getProtocolVersion());
        connection.send(message);
    }
}
