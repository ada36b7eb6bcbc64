package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeRequest.Purpose;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.WorkClass;
import io.runflat.transport.RpcClient;
import io.runflat.transport.Transport;

/**
 * Compares a range of the local log with the leader's, batch by batch, as background work. It skips the offsets that
 * this log lacks. Owned by the shard's event loop.
 */
public final class LogComparison {
    /** Receives one call, unless the comparison is closed first. */
    public interface Listener {
        /** The batch at {@code offset} is the first that differs. */
        void onMismatch(long offset);

        /**
         * The logs match below {@code offset}, which precedes the end of the range if a read has failed or has met a
         * gap.
         */
        void onMatch(long offset);
    }

    /** What a comparison does at offsets that only the leader lacks. */
    public enum GapPolicy {
        SKIP,
        STOP
    }

    private final ReplicaState replica;
    private final GapPolicy gapPolicy;
    private final PartitionLog log;
    private final RpcClient<RangeRequest, RangeResponse> client;
    private final OffsetRange range;
    private final Listener listener;
    private boolean closed;

    public LogComparison(
            ReplicaState replica,
            BrokerInfo leader,
            Transport transport,
            OffsetRange range,
            GapPolicy gapPolicy,
            Listener listener) {
        this.gapPolicy = gapPolicy;
        this.replica = replica;
        this.log = replica.getLog();
        this.client = RangePeers.connectToPeer(replica, leader, transport);
        this.range = range;
        this.listener = listener;
    }

    public void startComparison() {
        replica.getShard().getLoop().execute(() -> compareFrom(range.startOffset()));
    }

    public void close() {
        closed = true;
        client.close();
    }

    private void compareFrom(long offset) {
        long firstOffset = Math.max(offset, log.getStartOffset());
        if (closed) {
            return;
        }
        if (firstOffset >= range.endOffset()) {
            reportMatch(range.endOffset());
        } else {
            log.getRanges()
                    .readRange(
                            firstOffset,
                            range.endOffset(),
                            RangeEncoding.BATCHES,
                            WorkClass.BACKFILL,
                            data -> onLocalData(firstOffset, data));
        }
    }

    private void onLocalData(long offset, RangeData data) {
        if (closed) {
            return;
        }
        switch (data) {
            case RangeData.Missing missing -> compareFrom(missing.endOffset());
            case RangeData.Remote remote -> compareFrom(remote.endOffset());
            case RangeData.Unavailable _ -> reportMatch(offset);
            case RangeData.Records _ when client.isClosed() -> reportMatch(offset);
            case RangeData.Records records -> {
                ByteBuf batches = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(records.data()));
                RangeRequest request = new RangeRequest(
                        replica.getId(),
                        Math.max(offset, records.range().startOffset()),
                        records.range().endOffset(),
                        RangeRequest.NO_ANCHOR,
                        // The only purpose of background reads whose response has no compressed blocks.
                        Purpose.COMPACTION);
                client.sendRequest(
                        request,
                        RangeFetcher.BACKFILL_TIMEOUT_MS,
                        response -> onLeaderData(request.offset(), batches, response));
            }
        }
    }

    private void onLeaderData(long offset, ByteBuf localBatches, RangeResponse response) {
        if (closed) {
            return;
        }
        if (response.startOffset() > offset) {
            compareFrom(response.startOffset());
        } else {
            switch (response.data()) {
                case RangeData.Missing _ when gapPolicy == GapPolicy.STOP -> reportMatch(offset);
                case RangeData.Missing missing -> compareFrom(missing.endOffset());
                case RangeData.Remote remote -> compareFrom(remote.endOffset());
                case RangeData.Unavailable _ -> reportMatch(offset);
                case RangeData.Records records ->
                    compareBatches(localBatches, records.data().slice());
            }
        }
    }

    /** Both buffers start with the batch that contains the requested offset, and either may end first. */
    private void compareBatches(ByteBuf localBatches, ByteBuf leaderBatches) {
        int index = 0;
        long endOffset;
        do {
            int sizeBytes = RecordBatches.getSize(localBatches, index);
            if (!ByteBufUtil.equals(localBatches, index, leaderBatches, index, sizeBytes)) {
                reportMismatch(RecordBatches.getBaseOffset(localBatches, index));
                return;
            }
            endOffset = RecordBatches.getEndOffset(localBatches, index);
            index += sizeBytes;
        } while (index < Math.min(localBatches.writerIndex(), leaderBatches.writerIndex()));
        compareFrom(endOffset);
    }

    private void reportMatch(long offset) {
        close();
        listener.onMatch(offset);
    }

    private void reportMismatch(long offset) {
        close();
        listener.onMismatch(offset);
    }
}
