package io.runflat.replication.admission;

import io.runflat.common.Clock;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RefusalHistory;
import io.runflat.replication.protocol.ForwardingMessages.Request;
import io.runflat.replication.protocol.ForwardingMessages.Response;
import io.runflat.transport.Connection;

/** Answers one forwarded batch once it is in the log. Its retry waits for the commit. */
final class ForwardedAppend implements AppendCallback {
    final Request request;
    private final Connection connection;
    private final RefusalHistory refusals;
    private final Clock clock;
    private long responseTimeMs = Long.MAX_VALUE;

    ForwardedAppend(Request request, Connection connection, RefusalHistory refusals, Clock clock) {
        this.request = request;
        this.connection = connection;
        this.refusals = refusals;
        this.clock = clock;
    }

    @Override
    public AppendOrigin getOrigin() {
        return new AppendOrigin(refusals, clock.getMonotonicMs(), () -> responseTimeMs, false);
    }

    @Override
    public void onAppendComplete(PartitionError error, long baseOffset) {
        responseTimeMs = clock.getMonotonicMs();
        Response response = new Response(request.requestId(), error == PartitionError.NONE);
        connection.send(response.writeTo(connection.allocateMessage(Response.SIZE)));
    }
}
