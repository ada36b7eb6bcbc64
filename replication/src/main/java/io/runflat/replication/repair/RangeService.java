package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeRequest.Purpose;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.WorkClass;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers the repair and backfill requests of one connection, whatever the role of the local replica. While a response
 * travels, it reads the data that the next request will ask for.
 */
public final class RangeService implements ConnectionListener {
    /** The response to one request, which may not have arrived yet. */
    private static final class PreparedResponse {
        final RangeRequest request;

        /** Null until the read has ended. */
        @Nullable
        ByteBuf message;

        @Nullable
        RangeRequest nextRequest;

        int dataBytes;
        boolean isRequested;

        PreparedResponse(RangeRequest request) {
            this.request = request;
        }
    }

    private final ShardContext shard;
    private final Connection connection;
    private final Function<PartitionId, @Nullable PartitionLog> logLookup;
    private final Set<RangeService> openServices;
    private @Nullable PreparedResponse prepared;
    private boolean closed;

    /** The service is an element of {@code openServices} until it is closed. */
    public RangeService(
            ShardContext shard,
            Connection connection,
            Function<PartitionId, @Nullable PartitionLog> logLookup,
            Set<RangeService> openServices) {
        this.openServices = openServices;
        openServices.add(this);
        this.shard = shard;
        this.connection = connection;
        this.logLookup = logLookup;
    }

    @Override
    public void onMessage(ByteBuf message) {
        RangeRequest request = RangeRequest.readFrom(message);
        if (prepared != null && prepared.isRequested) {
            throw new MalformedDataException("Repair request " + request + " arrived before the previous response");
        }
        PreparedResponse response = prepared;
        if (response == null || !response.request.equals(request)) {
            response = prepareResponse(request);
        }
        response.isRequested = true;
        sendIfReady(response);
    }

    private PreparedResponse prepareResponse(RangeRequest request) {
        discardResponse();
        PreparedResponse response = new PreparedResponse(request);
        prepared = response;
        shard.waitForThrottle(
                shard.getLeaderThrottle(),
                () -> !closed && request.purpose() == Purpose.THROTTLED,
                () -> readRange(response));
        return response;
    }

    private void readRange(PreparedResponse response) {
        RangeRequest request = response.request;
        PartitionLog log = logLookup.apply(request.partitionId());
        if (log == null || closed) {
            completeResponse(response, RangeResponse.createUnavailable(request.offset()));
            return;
        }
        long offset = request.anchorOffset() > request.offset()
                ? Math.max(request.offset(), log.getRanges().findRangeStart(request.anchorOffset()))
                : request.offset();
        RangeEncoding encoding =
                request.purpose().allowsCompressedBlocks() ? RangeEncoding.STORED : RangeEncoding.BATCHES;
        WorkClass workClass = request.purpose().getWorkClass();
        Consumer<RangeData> callback =
                data -> completeResponse(response, createResponse(log, offset, request.endOffset(), data));
        if (request.purpose() == Purpose.COMPACTION) {
            // Audits use this purpose, and two of them would wait for each other.
            log.getRanges().readUnauditedRange(offset, request.endOffset(), encoding, workClass, callback);
        } else {
            log.getRanges().readRange(offset, request.endOffset(), encoding, workClass, callback);
        }
    }

    private static RangeResponse createResponse(PartitionLog log, long offset, long endOffset, RangeData data) {
        if (!(data instanceof RangeData.Records records)) {
            return new RangeResponse(
                    log.getStartOffset(), offset, LogPosition.NO_EPOCH, data, List.of(), log.getRemoteHead(), false);
        }
        long firstOffset = records.range().startOffset();
        List<EpochMarker> markers = log.listEpochMarkers(new OffsetRange(firstOffset, endOffset));
        return new RangeResponse(
                log.getStartOffset(),
                offset,
                log.getEpochHistory().findEpochOfOffset(firstOffset),
                data,
                markers,
                log.getRemoteHead(),
                log.getRanges().isUnsorted(firstOffset));
    }

    @Override
    public void onClosed(CloseCause cause) {
        close();
    }

    /** Closes the connection and releases the data that was read ahead. */
    public void close() {
        closed = true;
        connection.close();
        openServices.remove(this);
        discardResponse();
    }

    private void completeResponse(PreparedResponse response, RangeResponse content) {
        if (!response.equals(prepared)) {
            return;
        }
        ByteBuf message = connection.allocateMessage(content.getMaxSizeBytes());
        content.writeTo(message);
        response.message = message;
        response.dataBytes = content.getDataBytes();
        response.nextRequest = predictNextRequest(response.request, content.data());
        sendIfReady(response);
    }

    /** A fetch continues to the end of its range or of the segment. A throttled fetch needs no speed. */
    private @Nullable RangeRequest predictNextRequest(RangeRequest request, RangeData data) {
        if (!(data instanceof RangeData.Records records) || request.purpose() == Purpose.THROTTLED) {

            return null;
        }
        long offset = records.range().endOffset();
        long endOffset = Math.min(request.endOffset(), records.heldEndOffset());
        return offset < endOffset
                ? new RangeRequest(request.partitionId(), offset, endOffset, RangeRequest.NO_ANCHOR, request.purpose())
                : null;
    }

    private void sendIfReady(PreparedResponse response) {
        ByteBuf message = response.message;
        if (message == null || !response.isRequested || !response.equals(prepared)) {
            return;
        }
        prepared = null;
        if (response.request.purpose() == Purpose.THROTTLED) {
            shard.getLeaderThrottle().chargeBytes(response.dataBytes);
        }
        connection.send(message);
        if (response.nextRequest != null && !closed && !shard.areReadsStopped()) {
            CodeProbes.recordHit("replication.range_read_ahead");
            prepareResponse(response.nextRequest);
        }
    }

    private void discardResponse() {
        if (prepared != null && prepared.message != null) {
            prepared.message.release();
        }
        prepared = null;
    }
}
