package io.runflat.replication.repair;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.replication.protocol.LookupRequest;
import io.runflat.replication.remote.RemoteLookup;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.PartitionLog;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the {@link LookupRequest} of one connection from the local log. */
public final class LookupService implements ConnectionListener {
    private final Connection connection;
    private final Function<PartitionId, @Nullable ReplicaState> replicaLookup;
    private final Runnable commitListener = this::searchIfCommitted;
    private @Nullable LookupRequest request;

    /** Not null while the request waits for the high watermark, which a follower learns later than its leader. */
    private @Nullable ReplicaState awaitedReplica;

    private boolean closed;

    public LookupService(Connection connection, Function<PartitionId, @Nullable ReplicaState> replicaLookup) {
        this.connection = connection;
        this.replicaLookup = replicaLookup;
    }

    @Override
    public void onMessage(ByteBuf message) {
        checkFormat(request == null, "Connection has a second lookup request");
        request = LookupRequest.readFrom(message);
        awaitedReplica = replicaLookup.apply(request.partitionId());
        if (awaitedReplica == null) {
            sendResponse(new BatchLookup.Failed());
        } else {
            awaitedReplica.addListener(commitListener);
            searchIfCommitted();
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        closed = true;
        endWait();
    }

    private void searchIfCommitted() {
        if (request == null || awaitedReplica == null) {
            return;
        }
        ReplicaState replica = awaitedReplica;
        PartitionLog log = replica.getLog();
        if (log.getCommittedOffset() < request.committedOffset()) {
            return;
        }
        endWait();
        long fromOffset = request.query().fromOffset();
        // The search omits deleted offsets, which the requester may still have.
        RemoteLookup.findBatch(
                replica,
                request.query(),
                result -> sendResponse(log.getStartOffset() > fromOffset ? new BatchLookup.Failed() : result));
    }

    private void endWait() {
        if (awaitedReplica != null) {
            awaitedReplica.removeListener(commitListener);
            awaitedReplica = null;
        }
    }

    private void sendResponse(BatchLookup result) {
        if (!closed) {
            ByteBuf message = connection.allocateMessage(LookupRequest.getResponseBytes(result));
            connection.send(LookupRequest.writeResponse(message, result));
        }
    }
}
