package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.ProducerKind;
import io.runflat.replication.protocol.ForwardingMessages.Append;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.PartitionLog;

/**
 * Sends the successor of a handover a copy of each idempotent batch that this replica fails. The client still retries
 * it, and that retry is a duplicate. A lost or rejected copy has no effect.
 *
 * <p>The Java producer sends new batches to the successor while earlier ones are in flight here, and then retries those
 * one at a time, behind the new ones. Without the copies, the successor must hold and then reject the new batches,
 * which blocks the connection and costs the client's backoff. See {@code journal/decisions/leader-moves.md}.
 */
final class HandoverRelay {
    /** The batches that were in flight at the election arrive within this time. */
    private static final long DURATION_MS = 500;

    /** Bounds the memory of the copies that the successor has not answered. */
    private static final int MAX_TAIL_BYTES = 256 << 10;

    private final ReplicaState replica;
    private final ShardContext shard;
    private final ForwardingClient client;
    private final int targetId;
    private final int successorEpoch;

    /** The metadata version of the request. After a later change of the ACLs, no uncommitted batch is stored. */
    private final long requestVersion;

    private long endTimeMs;

    /** Called on the leader when the handover is requested, so that the connection is ready at the election. */
    HandoverRelay(ReplicaState replica, ForwardingClients clients, BrokerInfo target) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.client = clients.getClient(target, replica.getId());
        this.targetId = target.id();
        this.successorEpoch = replica.getInfo().leaderEpoch() + 1;
        this.requestVersion = shard.getImage().version();
        client.probeIfNeeded();
    }

    /** Called when the leader epoch has ended, before the log can be truncated. */
    void relayUncommittedBatches() {
        endTimeMs = shard.getTimeMs() + DURATION_MS;
        PartitionLog log = replica.getLog();
        long[] nextOffset = {log.getCommittedOffset()};
        long offset = -1;
        while (offset < nextOffset[0] && nextOffset[0] < log.getEndOffset() && canSend()) {
            offset = nextOffset[0];
            log.read(offset, log.getEndOffset(), MAX_TAIL_BYTES, true, (source, index, length, endOffset) -> {
                for (int next = index; next < index + length; next += RecordBatches.getSize(source, next)) {
                    sendBatch(source, next, RecordBatches.getSize(source, next), requestVersion);
                }
                nextOffset[0] = endOffset;
            });
        }
    }

    /** Called before {@code batch} is rejected. Only a client that never reuses a sequence gets such a copy. */
    void relayRejectedBatch(IncomingBatch batch) {
        if (batch.origin != null && batch.profile.hasUniqueSequences() && !batch.violatesTopicRules) {
            sendBatch(batch.source, batch.index, batch.length, batch.origin.metadataVersion());
        }
    }

    private boolean canSend() {
        PartitionInfo info = replica.getInfo();
        return info.leader() == targetId
                && info.leaderEpoch() == successorEpoch
                && shard.getTimeMs() < endTimeMs
                && client.hasPeerTime()
                && client.canPipeline();
    }

    private void sendBatch(ByteBuf source, int index, int length, long metadataVersion) {
        if (ProducerKind.readKind(source, index) != ProducerKind.IDEMPOTENT || !canSend()) {
            return;
        }
        CodeProbes.recordHit("replication.batch_relayed");
        client.sendRequest(
                requestId -> new Append(
                        requestId,
                        Append.NO_PREDECESSOR,
                        replica.getId(),
                        client.getPeerTimeMs(),
                        metadataVersion,
                        successorEpoch,
                        /* clientChecksum= */ 0,
                        shard.getBrokerId(),
                        ForwardedAppend.MAX_WAIT_MS,
                        /* wasAppended= */ false,
                        /* hasEarlierPosition= */ false),
                source.slice(index, length),
                _ -> {});
    }
}
