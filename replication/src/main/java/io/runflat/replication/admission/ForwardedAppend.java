package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.BatchSupport;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.ClientProfile;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.protocol.ForwardingMessages.Append;
import io.runflat.replication.protocol.ForwardingMessages.Result;
import io.runflat.replication.protocol.ForwardingMessages.Status;

/** Reports the position of one forwarded batch to its forwarder, and then its commit. */
final class ForwardedAppend implements AppendCallback {
    /** The longest time from the response to a probe until the batch's arrival. */
    static final long VALIDITY_MS = 1_000;

    final Append request;
    private final ForwardingService service;
    private final ForwardedChains chains;
    private final boolean wasDelayed;
    private Result position;

    ForwardedAppend(Append request, ForwardingService service, ForwardedChains chains) {
        this.request = request;
        this.chains = chains;
        this.service = service;
        this.wasDelayed = service.getNowMs() - request.leaderTimeMs() > VALIDITY_MS;
        this.position = new Result(request.requestId(), Status.APPENDED);
    }

    /**
     * Returns whether the batch was delayed or abandoned, was meant for another epoch, or was allowed by ACLs that have
     * changed.
     */
    boolean isOutdated(int leaderEpoch, long aclVersion) {
        return wasDelayed
                || service.isClosed()
                || request.leaderEpoch() != leaderEpoch
                || request.metadataVersion() < aclVersion;
    }

    /** The batch is in the log, where it has {@code leaderEpoch} and {@code baseOffset}. */
    void reportPosition(int leaderEpoch, long baseOffset, long logAppendTimeMs) {
        position = new Result(request.requestId(), Status.APPENDED, leaderEpoch, baseOffset, logAppendTimeMs);
        service.sendMessage(position);
        chains.recordDecision(request.requestId(), true);
    }

    /** The forwarder keeps the order, so each batch counts as a connection of its own. */
    AppendRequest createRequest(ByteBuf batch) {
        AppendOrigin origin = new AppendOrigin(
                new RejectionHistory(),
                new ClientActivity(),
                ClientProfile.NO_RETRIES,
                BatchSupport.UNACCOUNTED,
                service.getNowMs(),
                0,
                0,
                () -> Long.MAX_VALUE);
        return new AppendRequest(origin, request.timeoutMs())
                .setBatch(batch, batch.readerIndex(), batch.readableBytes());
    }

    @Override
    public void onAppendComplete(PartitionError error, long baseOffset, long logAppendTimeMs) {
        long requestId = request.requestId();
        if (error == PartitionError.NONE) {
            service.sendMessage(
                    new Result(requestId, Status.COMPLETED, position.leaderEpoch(), baseOffset, logAppendTimeMs));
        } else {
            service.sendMessage(
                    new Result(requestId, service.hasEpochEnded(request) ? Status.LEADER_CHANGED : Status.REJECTED));
            chains.recordDecision(requestId, false);
        }
    }
}
