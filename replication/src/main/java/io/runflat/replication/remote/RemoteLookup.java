package io.runflat.replication.remote;

import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.TimestampQuery;
import java.util.function.Consumer;

/** One lookup by timestamp in the objects below a log's head and in the log above it. */
public final class RemoteLookup {
    private final ReplicaState replica;
    private final PartitionLog log;
    private final RemoteHead head;
    private final TimestampQuery query;
    private final Consumer<BatchLookup> callback;
    private final int generation;

    private RemoteLookup(ReplicaState replica, RemoteHead head, TimestampQuery query, Consumer<BatchLookup> callback) {
        this.replica = replica;
        this.log = replica.getLog();
        this.head = head;
        this.query = query;
        this.callback = callback;
        this.generation = log.getGeneration();
    }

    /** Returns false if {@link #findBatch} needs no request for {@code query}. */
    public static boolean mayNeedStore(PartitionLog log, TimestampQuery query) {
        Long maxTimestampMs =
                log.getRemoteHead() == null ? null : log.getRanges().getRemote().findMaxTimestamp(query.fromOffset());
        return maxTimestampMs != null
                && !(query instanceof TimestampQuery.AtLeast atLeast && atLeast.timestampMs() > maxTimestampMs);
    }

    /** Searches the log, and the store only if the result could be in a remote range. */
    public static void findBatch(ReplicaState replica, TimestampQuery query, Consumer<BatchLookup> callback) {
        PartitionLog log = replica.getLog();
        query.submitTo(log, result -> {
            RemoteHead head = log.getRemoteHead();
            TimestampQuery retained = query.withFromOffset(Math.max(query.fromOffset(), log.getStartOffset()));
            RemoteLog remoteLog = result instanceof BatchLookup.Failed
                            && log.getRanges().findRemoteRange(retained.fromOffset()) != null
                    ? replica.findRemoteLog()
                    : null;
            if (head == null || remoteLog == null) {
                callback.accept(result);
            } else {
                CodeProbes.recordHit("replication.remote_lookup");
                remoteLog.findBatch(head, retained, new RemoteLookup(replica, head, retained, callback)::searchLog);
            }
        });
    }

    private void searchLog(BatchLookup remote) {
        if (remote instanceof BatchLookup.Failed || mayHaveSkippedResult(remote)) {
            completeLookup(new BatchLookup.Failed());
        } else if (remote instanceof BatchLookup.Found && query instanceof TimestampQuery.AtLeast) {
            completeLookup(remote);
        } else {
            query.withFromOffset(head.getEndOffset())
                    .submitTo(log, local -> completeLookup(selectResult(remote, local)));
        }
    }

    /** The objects lack the head's lost ranges. */
    private boolean mayHaveSkippedResult(BatchLookup remote) {
        long endOffset = remote instanceof BatchLookup.Found(byte[] batch) && query instanceof TimestampQuery.AtLeast
                ? RecordBatches.getEndOffset(Unpooled.wrappedBuffer(batch), 0)
                : head.getEndOffset();
        return !head.coversRange(query.fromOffset(), endOffset);
    }

    private static BatchLookup selectResult(BatchLookup remote, BatchLookup local) {
        if (!(remote instanceof BatchLookup.Found(byte[] remoteBatch)) || local instanceof BatchLookup.Failed) {
            return local;
        }
        return local instanceof BatchLookup.Found(byte[] localBatch)
                        && getMaxTimestampMs(localBatch) > getMaxTimestampMs(remoteBatch)
                ? local
                : remote;
    }

    private static long getMaxTimestampMs(byte[] batch) {
        return RecordBatches.getMaxTimestamp(Unpooled.wrappedBuffer(batch), 0);
    }

    private void completeLookup(BatchLookup result) {
        if (log.getGeneration() != generation) {
            callback.accept(new BatchLookup.Failed());
        } else if (log.getStartOffset() > query.fromOffset()) {
            findBatch(replica, query, callback);
        } else {
            callback.accept(result);
        }
    }
}
