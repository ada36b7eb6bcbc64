package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.BatchSupport;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shard;
import io.runflat.replication.protocol.ForwardingMessages;
import io.runflat.replication.protocol.ForwardingMessages.Announcement;
import io.runflat.replication.protocol.ForwardingMessages.Append;
import io.runflat.replication.protocol.ForwardingMessages.Flush;
import io.runflat.replication.protocol.ForwardingMessages.History;
import io.runflat.replication.protocol.ForwardingMessages.HistoryQuery;
import io.runflat.replication.protocol.ForwardingMessages.Message;
import io.runflat.replication.protocol.ForwardingMessages.Preparation;
import io.runflat.replication.protocol.ForwardingMessages.Probe;
import io.runflat.replication.protocol.ForwardingMessages.Response;
import io.runflat.replication.protocol.ForwardingMessages.Result;
import io.runflat.replication.protocol.ForwardingMessages.Status;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ProtocolVersions;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one peer's {@link ForwardingClient}. Owned by the shard's event loop. */
public final class ForwardingService implements ConnectionListener {
    private final Shard shard;
    private final Connection connection;
    private final BatchForwarder forwarder;
    private final Function<PartitionId, @Nullable AppendAdmission> findAdmission;
    private final AnnouncedOrders orders;
    private final ForwardedChains chains;
    private boolean closed;

    public ForwardingService(
            Shard shard,
            Connection connection,
            BatchForwarder forwarder,
            Function<PartitionId, @Nullable AppendAdmission> findAdmission) {
        this.forwarder = forwarder;
        this.findAdmission = findAdmission;
        this.shard = shard;
        this.connection = connection;
        this.orders = forwarder.getAnnouncer().getOrders();
        this.chains = new ForwardedChains(shard.getLoop());
    }

    @Override
    public void onMessage(ByteBuf message) {
        if (connection.getProtocolVersion() < ProtocolVersions.ACKNOWLEDGED_FORWARDING) {
            // That peer would reject a stored batch to its client, whose retry would be a second copy.
            connection.close();
            return;
        }
        switch (ForwardingMessages.readMessage(message)) {
            case Probe _ -> sendMessage(new Probe(getNowMs()));
            case Append request -> appendBatch(request, message);
            case Announcement announcement -> {
                orders.addOrder(announcement.partitionId(), announcement.checksums(), null);
                sendMessage(new Result(announcement.requestId(), Status.COMPLETED));
            }
            case Flush flush ->
                respondAfter(
                        new ForwardingFlush(forwarder, flush)::advanceFlush,
                        flush.requestId(),
                        () -> createResult(flush.requestId(), true));
            case Preparation preparation -> prepareReplica(preparation);
            case HistoryQuery query -> respondToQuery(query);
            case Response response -> throw new MalformedDataException(response + " is not a request");
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    long getNowMs() {
        return shard.getLoop().getClock().getMonotonicMs();
    }

    boolean hasEpochEnded(Append request) {
        PartitionInfo info = shard.getImage().findPartition(request.partitionId());
        return info != null && info.leaderEpoch() > request.leaderEpoch();
    }

    void sendMessage(Message message) {
        connection.sendAtCycleEnd(message.writeTo(connection.allocateMessage(ForwardingMessages.MAX_HEADER_SIZE)));
    }

    /** Repeats {@code isReady} at each tick. The request is rejected at a timeout. */
    private DeferredResponse respondAfter(BooleanSupplier isReady, long requestId, Supplier<Response> createResponse) {
        DeferredResponse response = new DeferredResponse(isReady, requestId, createResponse);
        if (response.pollReadiness()) {
            forwarder.getShard().getTicker().createTask(response::pollReadiness).activate();
        }
        return response;
    }

    private static Result createResult(long requestId, boolean isCompleted) {
        return new Result(requestId, isCompleted ? Status.COMPLETED : Status.REJECTED);
    }

    private void prepareReplica(Preparation request) {
        AppendAdmission admission = findAdmission.apply(request.partitionId());
        if (admission == null) {
            sendMessage(createResult(request.requestId(), false));
            return;
        }
        Succession succession = admission.getSuccession();
        respondAfter(
                succession.createPreparation(request.partitionEpoch()),
                request.requestId(),
                () -> createResult(request.requestId(), succession.isPreparedFor(request.partitionEpoch())));
    }

    /** The successor's first commit may wait for the response, so the resignation sends it without a tick. */
    private void respondToQuery(HistoryQuery query) {
        DeferredResponse response =
                respondAfter(() -> findLeadingIngress(query) == null, query.requestId(), () -> createHistory(query));
        Ingress ingress = findLeadingIngress(query);
        if (ingress != null) {
            ingress.runAfterResignation(response::pollReadiness);
        }
    }

    /** A leader can still fence a broker. */
    private @Nullable Ingress findLeadingIngress(HistoryQuery query) {
        Ingress ingress = forwarder.getIngresses().findIngress(query.partitionId());
        return ingress != null && ingress.isLeading() && ingress.getLastLeaderEpoch() == query.leaderEpoch()
                ? ingress
                : null;
    }

    private Response createHistory(HistoryQuery query) {
        Ingress ingress = forwarder.getIngresses().findIngress(query.partitionId());
        if (ingress == null || ingress.getLastLeaderEpoch() != query.leaderEpoch()) {
            return createResult(query.requestId(), false);
        }
        FormerLeaders formerLeaders = Objects.requireNonNull(ingress.findFormerLeaders());
        return new History(query.requestId(), ingress.preparedSuccessorId, formerLeaders.listEntries(getNowMs()));
    }

    private void appendBatch(Append request, ByteBuf batch) {
        ForwardedAppend callback = new ForwardedAppend(request, this, chains);
        boolean mustWait = chains.isUndecided(request.predecessorId());
        chains.addRequest(request.requestId());
        if (mustWait) {
            ByteBuf copy = BatchSupport.UNACCOUNTED.copyBatch(batch, batch.readerIndex(), batch.readableBytes());
            chains.runAfterDecision(request.predecessorId(), () -> submitBatch(callback, copy));
        } else {
            submitBatch(callback, batch);
        }
    }

    private void submitBatch(ForwardedAppend callback, ByteBuf batch) {
        Append request = callback.request;
        Partition partition = shard.findPartition(request.partitionId());
        if (partition == null || chains.wasRejected(request.predecessorId())) {
            callback.failAppend(PartitionError.NOT_LEADER_OR_FOLLOWER);
        } else {
            partition.append(callback.createRequest(batch), callback);
        }
    }

    private final class DeferredResponse {
        private final BooleanSupplier isReady;
        private final long requestId;
        private final Supplier<Response> createResponse;
        private final long deadlineMs = forwarder.getShard().getTimeMs() + Decision.LONG_WAIT_MS;
        private boolean isSent;

        DeferredResponse(BooleanSupplier isReady, long requestId, Supplier<Response> createResponse) {
            this.isReady = isReady;
            this.requestId = requestId;
            this.createResponse = createResponse;
        }

        /** Sends the response if it is due. Returns whether it must be called again. */
        boolean pollReadiness() {
            if (closed || isSent) {
                return false;
            }
            boolean isComplete = isReady.getAsBoolean();
            isSent = isComplete || forwarder.getShard().getTimeMs() >= deadlineMs;
            if (isSent) {
                sendMessage(isComplete ? createResponse.get() : createResult(requestId, false));
            }
            return !isSent;
        }
    }
}
