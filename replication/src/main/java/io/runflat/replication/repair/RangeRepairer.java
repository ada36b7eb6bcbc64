package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.RepairRequest;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs one replica, one range at a time. Each attempt asks the next peer. A failed attempt is not retried here,
 * because the next read of the range reports it again.
 */
public final class RangeRepairer {
    static final long TIMEOUT_MS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(RangeRepairer.class);
    private static final long FAILURE_BACKOFF_MS = 100;

    private final ReplicaState replica;
    private final ShardContext shard;
    private final Transport transport;
    private @Nullable Attempt currentAttempt;
    private long nextAttemptTimeMs;
    private int attemptCount;

    public RangeRepairer(ReplicaState replica, Transport transport) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.transport = transport;
    }

    public void requestRepair(long startOffset, long endOffset) {
        if (currentAttempt != null || shard.getTimeMs() < nextAttemptTimeMs) {
            return;
        }
        List<BrokerInfo> peers = replica.getInfo().replicas().stream()
                .filter(brokerId -> brokerId != shard.getBrokerId())
                .map(shard::findBroker)
                .filter(Objects::nonNull)
                .filter(broker -> !broker.fenced())
                .toList();
        if (!peers.isEmpty()) {
            BrokerInfo peer = peers.get(Math.floorMod(attemptCount++, peers.size()));
            currentAttempt = new Attempt(peer, new RepairRequest(replica.getId(), startOffset, endOffset));
        }
    }

    public void stop() {
        if (currentAttempt != null) {
            currentAttempt.finish();
        }
    }

    /** Returns the length of the prefix that matches this log: batches at the same epoch and offset are identical. */
    private int measureMatchingBatches(ByteBuf batches, RepairRequest request) {
        int index = batches.readerIndex();
        if (!RecordBatches.isValid(batches, index, batches.writerIndex())) {
            return 0;
        }
        long offset = RecordBatches.getBaseOffset(batches, index);
        if (offset > Math.max(request.startOffset(), replica.getLog().getStartOffset())) {
            return 0;
        }
        long endOffset = Math.max(request.endOffset(), offset + 1);
        while (offset < endOffset
                && RecordBatches.isValid(batches, index, batches.writerIndex())
                && RecordBatches.getBaseOffset(batches, index) == offset
                && RecordBatches.getLeaderEpoch(batches, index)
                        == replica.getLog().getEpochHistory().findEpochOfOffset(offset)) {
            offset = RecordBatches.getEndOffset(batches, index);
            index += RecordBatches.getSize(batches, index);
        }
        return index - batches.readerIndex();
    }

    private final class Attempt implements ConnectionListener {
        private final int peerId;
        private final RepairRequest request;
        private final Connection connection;
        private final ScheduledTask timeout;

        Attempt(BrokerInfo peer, RepairRequest request) {
            this.peerId = peer.id();
            this.request = request;
            String serviceName = RepairRequest.getServiceName(replica.getId().getShardIndex(peer.shardCount()));
            this.connection = transport.connect(peer.internalEndpoint(), serviceName, shard.getLoop(), this);
            this.timeout = shard.getLoop().scheduleMs(TIMEOUT_MS, this::fail);
            ByteBuf message = connection.allocateMessage(RepairRequest.SIZE);
            request.writeTo(message);
            connection.send(message);
        }

        @Override
        public void onMessage(ByteBuf batches) {
            if (batches.readableBytes() < Long.BYTES) {
                throw new MalformedDataException(
                        "Repair response of " + batches.readableBytes() + " bytes has no start offset");
            }
            long peerStartOffset = batches.readLong();
            if (peerStartOffset > request.startOffset()) {
                // Retention or an explicit deletion has already given up the data below that offset.
                CodeProbes.recordHit("replication.repair_below_peer_start");
                replica.getLog()
                        .advanceStartOffset(
                                Math.min(peerStartOffset, replica.getLog().getCommittedOffset()), () -> {});
            }
            int length = measureMatchingBatches(batches, request);
            if (length == 0) {
                fail();
                return;
            }
            finish();
            CodeProbes.recordHit("replication.range_repaired");
            LOG.warn(
                    "Repairing {} bytes of {} at offset {} from broker {}",
                    length,
                    replica,
                    request.startOffset(),
                    peerId);
            replica.getLog().repairRange(batches.slice(batches.readerIndex(), length));
        }

        @Override
        public void onClosed(CloseCause cause) {
            fail();
        }

        private void fail() {
            finish();
            nextAttemptTimeMs = shard.getTimeMs() + FAILURE_BACKOFF_MS;
        }

        private void finish() {
            currentAttempt = null;
            timeout.cancel();
            connection.close();
        }
    }
}
