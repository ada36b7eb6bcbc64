package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Clock;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.protocol.ForwardingMessages.Conditions;
import io.runflat.replication.protocol.ForwardingMessages.Request;
import io.runflat.replication.protocol.ForwardingMessages.Response;
import io.runflat.transport.Connection;

/** Answers one forwarded batch once it is in the log. Its retry waits for the commit. */
final class ForwardedAppend implements AppendCallback {
    /** The longest time from the response to a probe until the append. */
    static final long VALIDITY_MS = 1_000;

    final Request request;

    private final Conditions conditions;

    private final Connection connection;
    private final RejectionHistory rejections;
    private final Clock clock;
    private long responseTimeMs = Long.MAX_VALUE;

    ForwardedAppend(
            Request request, Conditions conditions, Connection connection, RejectionHistory rejections, Clock clock) {
        this.request = request;
        this.conditions = conditions;
        this.connection = connection;
        this.rejections = rejections;
        this.clock = clock;
    }

    /** Returns whether the batch was delayed, was meant for another epoch, or was allowed by ACLs that have changed. */
    boolean isOutdated(int leaderEpoch, long aclVersion) {
        return clock.getMonotonicMs() - conditions.leaderTimeMs() > VALIDITY_MS
                || conditions.leaderEpoch() != leaderEpoch
                || conditions.metadataVersion() < aclVersion;
    }

    int getIdenticalCount() {
        return conditions.identicalCount();
    }

    @Override
    public AppendOrigin getOrigin() {
        return new AppendOrigin(
                rejections, new ClientActivity(), clock.getMonotonicMs(), 0, 0, () -> responseTimeMs, false);
    }

    @Override
    public void onAppendComplete(PartitionError error, long baseOffset) {
        responseTimeMs = clock.getMonotonicMs();
        Response response = new Response(request.requestId(), error == PartitionError.NONE);
        ByteBuf message = connection.allocateMessage(1 + Response.SIZE);
        connection.send(response.writeTo(message.writeBoolean(/* isProbe= */ false)));
    }
}
