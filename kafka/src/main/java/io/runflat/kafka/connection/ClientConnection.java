package io.runflat.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundInvoker;
import io.runflat.common.Clock;
import io.runflat.common.SocketPollTracker;
import io.runflat.common.audit.Caller;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.kafka.audit.AuditSelector;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.kafka.memory.HeldBatchMemory;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.schedule.FlowOwner;
import io.runflat.kafka.schedule.Workers;
import io.runflat.kafka.security.ClientSession;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.Shard;
import io.runflat.transport.netty.SocketStatistics;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state and resources of one client connection that its requests share. Owned by a shard's event loop. */
public final class ClientConnection {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    private final Channel channel;
    private final String listenerName;
    private final Shard shard;
    private final ConnectionLimits limits;
    private final ClientSession session;
    private final RequestMetrics metrics;
    private final FlowOwner flowOwner;
    private final Workers workers;
    private final Executor loopFlow;
    private final Executor workerFlow;
    private final ClientActivity activity = new ClientActivity();
    private final HeldBatchMemory heldBatches;
    private final Object connectionKey = new Object();
    private final ConnectionIdleTime idleTime;
    private final ArrivalBarrier arrivalBarrier;
    private final SocketPollTracker polls;
    private final InputArrivals arrivals = new InputArrivals();
    private final InputProgress inputProgress = new InputProgress();
    private final SocketBacklog backlog;
    private final long connectionId;
    private final AuditSelector auditSelector = new AuditSelector();
    private final String address;
    private volatile boolean hasJoinedGroup;

    private Runnable closeListener = () -> {};
    private volatile boolean hasProducedWithoutAcks;
    private ClientSoftware producerSoftware = ClientSoftware.OTHER;
    private volatile boolean brokerStopping;
    private boolean hasPositionQuery;
    private boolean draining;
    private boolean closed;

    public ClientConnection(
            Channel channel,
            String listenerName,
            long connectionId,
            Shard shard,
            ArrivalBarrier arrivalBarrier,
            ConnectionLimits limits,
            ClientSession session,
            RequestMetrics metrics) {
        this.channel = channel;
        this.address = Caller.formatAddress(channel.remoteAddress());
        this.listenerName = listenerName;
        this.shard = shard;
        this.limits = limits;
        this.session = session;
        this.metrics = metrics;
        this.flowOwner = new FlowOwner(session::chargeRequestTime);
        this.workers = limits.workers().withOwner(flowOwner);
        this.loopFlow = workers.createShardFlow(shard.getIndex());
        this.workerFlow = workers.createFlow(Workers.Kind.REQUEST);

        this.heldBatches = new HeldBatchMemory(channel.alloc(), limits.memory());
        this.connectionId = connectionId;
        this.arrivalBarrier = arrivalBarrier;
        this.polls = arrivalBarrier.getTracker(shard.getIndex());
        long acceptTimeNanos = shard.getLoop().getClock().getMonotonicNanos();
        this.idleTime = new ConnectionIdleTime(acceptTimeNanos);
        this.backlog = new SocketBacklog(acceptTimeNanos, () -> SocketStatistics.getReceiveBufferBytes(channel));
        polls.addSockets(1);
        channel.closeFuture().addListener(_ -> {
            activity.markClosed();
            polls.addSockets(-1);
        });
    }

    public HeldBatchMemory getHeldBatches() {
        return heldBatches;
    }

    public ClientMemory getMemory() {
        return limits.memory();
    }

    /** The time of their tasks counts toward the request quota. */
    public FlowOwner getFlowOwner() {
        return flowOwner;
    }

    public Workers getWorkers() {
        return workers;
    }

    /** Runs tasks on this connection's loop, in fair order with other connections. Thread-safe. */
    public Executor getLoopFlow() {
        return loopFlow;
    }

    /** Runs tasks on a request worker. An exception in a task terminates the process. Thread-safe. */
    public Executor getWorkerFlow() {
        return workerFlow;
    }

    public Channel getChannel() {
        return channel;
    }

    public ClientActivity getActivity() {
        return activity;
    }

    public ClientSession getSession() {
        return session;
    }

    public RequestMetrics getMetrics() {
        return metrics;
    }

    public Shard getShard() {
        return shard;
    }

    /**
     * Runs {@code task} on the loop of {@code target}, inline if that is this connection's shard. As in any other task
     * of a shard, an exception is a violated invariant and terminates the process.
     */
    public void runOnShard(Shard target, Runnable task) {
        if (target.getIndex() != shard.getIndex()) {
            target.getLoop().execute(task);
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            shard.getLoop().execute(() -> {
                throw e;
            });
            throw e;
        }
    }

    String getListenerName() {
        return listenerName;
    }

    long getLastReadNanos() {
        return idleTime.getLastReadNanos();
    }

    /** Thread-safe. */
    void releaseFrame(ByteBuf frame) {
        limits.getBudget(Pool.REQUESTS).releaseBytes(frame.readableBytes());
        frame.release();
    }

    /** Whether the peer has closed the connection and its remaining requests are being dispatched. */
    boolean isDraining() {
        return draining;
    }

    /** Thread-safe. */
    public void recordProduceWithoutAcks() {
        hasProducedWithoutAcks = true;
    }

    public void setProducerSoftware(ClientSoftware software) {
        producerSoftware = software;
    }

    /** The software of the last Produce request, which its client ID may have identified. */
    ClientSoftware getProducerSoftware() {
        return producerSoftware;
    }

    /** Dispatches no further request. */
    public void closeChannel(String reason) {
        closeChannel(channel, reason);
    }

    /** Like {@link #closeChannel(String)}, but with a TCP reset and without the closing message of TLS. */
    public void resetChannel(String reason) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            closeChannel(channel.pipeline().firstContext(), reason);
        }
    }

    ConnectionLimits getLimits() {
        return limits;
    }

    boolean hasProducedWithoutAcks() {
        return hasProducedWithoutAcks;
    }

    /** Records whether the broker reads the socket from now on. */
    void setReading(boolean isReading) {
        Clock clock = shard.getLoop().getClock();
        activity.setReading(isReading, clock);
        backlog.setReading(isReading, clock.getMonotonicNanos(), polls.getPolledTimeNanos());
    }

    /** See {@link SocketBacklog#recordRead}. */
    void recordSocketRead(int byteCount, boolean isBufferFull) {
        long nowNanos = shard.getLoop().getClock().getMonotonicNanos();
        backlog.recordRead(nowNanos, polls.getPolledTimeNanos(), byteCount, isBufferFull);
    }

    void recordRead(int byteCount) {
        Clock clock = shard.getLoop().getClock();
        long nowNanos = clock.getMonotonicNanos();
        idleTime.recordRead(nowNanos);
        long delayNanos = Math.max(polls.getReadDelayNanos(nowNanos), backlog.getDelayNanos(nowNanos));
        // The first input can also have waited for the accept.
        if (delayNanos == 0 && arrivals.hasInput()) {
            ArrivalInterval exactArrival = ArrivalInterval.createExact(nowNanos);
            arrivals.recordRead(byteCount, exactArrival, exactArrival);
            return;
        }
        // The clock is read second, so that a pause between the two calls keeps latestNanos an upper bound.
        long inputAgeNanos = SocketStatistics.getLastInputAgeNanos(channel);
        long latestNanos = clock.getMonotonicNanos() - inputAgeNanos;
        var arrival = new ArrivalInterval(Math.min(nowNanos - delayNanos, latestNanos), latestNanos);
        // An age of 0 is unknown, or belongs to input that followed this read.
        arrivals.recordRead(
                byteCount,
                arrival,
                inputAgeNanos > 0 && backlog.isSendTimeOfLastByte(latestNanos)
                        ? new ArrivalInterval(latestNanos - SocketStatistics.MAX_AGE_ERROR_NANOS, latestNanos)
                        : arrival);
    }

    boolean wasSocketEmptyAfter(long polledNanos) {
        return backlog.wasEmptyAfter(polledNanos);
    }

    public InputProgress getInputProgress() {
        return inputProgress;
    }

    /**
     * Returns the earliest monotonic time at which the request that is being dispatched can have reached the socket.
     */
    public long getMinArrivalTimeMs() {
        return Math.max(
                inputProgress.getDispatchedTimeMs(),
                Math.floorDiv(arrivals.getArrival().earliestNanos(), 1_000_000));
    }

    InputArrivals getArrivals() {
        return arrivals;
    }

    long getConnectionId() {
        return connectionId;
    }

    ArrivalBarrier getArrivalBarrier() {
        return arrivalBarrier;
    }

    void recordRequest(ApiKeys apiKey) {
        idleTime.recordRequest(apiKey);
        if (apiKey == ApiKeys.JOIN_GROUP || apiKey == ApiKeys.CONSUMER_GROUP_HEARTBEAT) {
            hasJoinedGroup = true;
        }
        hasPositionQuery |= apiKey == ApiKeys.OFFSET_FOR_LEADER_EPOCH || apiKey == ApiKeys.LIST_OFFSETS;
    }

    /** Returns whether an OffsetForLeaderEpoch or ListOffsets request has arrived since the previous call. */
    public boolean takePositionQuery() {
        boolean result = hasPositionQuery;
        hasPositionQuery = false;
        return result;
    }

    /** Thread-safe. */
    Caller createCaller(@Nullable String clientId) {
        return new Caller(getSession().findPrincipal(), address, clientId);
    }

    AuditSelector getAuditSelector() {
        return auditSelector;
    }

    /** Thread-safe. */
    boolean hasJoinedGroup() {
        return hasJoinedGroup;
    }

    long getMinSendTimeNanos() {
        return idleTime.getMinSendTimeNanos();
    }

    void recordResponse(ApiKeys apiKey) {
        idleTime.recordResponse(apiKey, shard.getLoop().getClock().getMonotonicNanos());
    }

    long getIdleTimeNanos() {
        return idleTime.getLengthNanos();
    }

    Object getConnectionKey() {
        return connectionKey;
    }

    void markBrokerStopping() {
        brokerStopping = true;
    }

    /** Thread-safe. */
    public boolean isBrokerStopping() {
        return brokerStopping;
    }

    void markDraining() {
        draining = true;
    }

    boolean isClosed() {
        return closed;
    }

    /** {@code listener} runs in each call of {@link #markClosed}. */
    void setCloseListener(Runnable listener) {
        closeListener = listener;
    }

    void markClosed() {
        closed = true;
        closeListener.run();
    }

    private void closeChannel(ChannelOutboundInvoker invoker, String reason) {
        if (!closed) {
            LOG.info("Closing the connection from {}: {}", channel.remoteAddress(), reason);
            markClosed();
            var _ = invoker.close();
        }
    }
}
