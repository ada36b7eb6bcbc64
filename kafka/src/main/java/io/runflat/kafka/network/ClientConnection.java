package io.runflat.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.runflat.common.CodeProbes;
import io.runflat.common.MalformedDataException;
import io.runflat.common.ScheduledTask;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.network.ClientMemory.Pool;
import io.runflat.kafka.schedule.Workers;
import io.runflat.kafka.security.ClientSession;
import io.runflat.replication.Shard;
import io.runflat.transport.tls.TlsErrors;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection, owned by a shard's event loop. It dispatches requests in arrival order and in turns of bounded
 * length, without waiting for earlier responses except as {@link RequestClass} says. During authentication it dispatches
 * one request at a time. It stops reading while a limit is reached or a quota mutes it.
 */
public final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    private static final long MEMORY_RETRY_MS = 5;

    /** A turn ends after this many requests, or with the request that reaches {@link #MAX_TURN_BYTES}. */
    private static final int MAX_TURN_REQUEST_COUNT = 16;

    private static final int MAX_TURN_BYTES = 16 * 1024;

    /** Reading pauses while this much input waits for its turn. */
    private static final int MAX_QUEUED_INPUT_BYTES = 1 << 20;

    private final Channel channel;
    private final String listenerName;
    private final Shard shard;

    private final ConnectionLimits limits;
    private final ClientSession session;
    private final RequestMetrics metrics;
    private final ConnectionPacer pacer;
    private final RequestFrameDecoder.SizeRange requestSizes;
    private final RequestFrameDecoder frames;
    private final ResponseQueue responses;
    private final ReadAdmission readAdmission;
    private final ConnectionTimeouts timeouts;
    private final RequestDispatcher dispatcher;
    private final Executor loopFlow;
    private final Executor workerFlow;
    private final Runnable turnTask = this::runTurn;

    private @Nullable ScheduledTask timeoutCheck;

    private long lastReadNanos;
    private boolean started;
    private boolean memoryRetryScheduled;
    private boolean unmuteScheduled;
    private boolean turnScheduled;
    private final MetadataPrompt metadataPrompt;
    private boolean draining;
    private boolean closed;

    public ClientConnection(
            Channel channel,
            String listenerName,
            Shard shard,
            ApiRegistry registry,
            ConnectionLimits limits,
            ClientSession session,
            RequestMetrics metrics,
            ConnectionPacer pacer) {
        this.pacer = pacer;
        this.metadataPrompt = new MetadataPrompt(this, shard.getLoop());
        this.metrics = metrics;
        this.channel = channel;
        this.listenerName = listenerName;
        this.shard = shard;

        this.limits = limits;
        this.session = session;
        this.requestSizes = new RequestFrameDecoder.SizeRange(
                RequestFrameDecoder.MIN_FRAME_BYTES, limits.maxRequestBytes(), "socket.request.max.bytes");
        this.loopFlow = limits.workers().createShardFlow(shard.getIndex());
        this.workerFlow = limits.workers().createFlow(Workers.Kind.REQUEST);
        this.frames = new RequestFrameDecoder(channel.alloc(), limits.getBudget(Pool.REQUESTS));
        this.responses = new ResponseQueue(this, limits.memory());
        this.readAdmission = new ReadAdmission(limits.getBudget(Pool.REQUESTS));
        this.timeouts = new ConnectionTimeouts(limits, shard.getLoop().getClock());
        this.dispatcher = new RequestDispatcher(this, registry, limits);
    }

    public ClientMemory getMemory() {
        return limits.memory();
    }

    public Workers getWorkers() {
        return limits.workers();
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

    public ClientSession getSession() {
        return session;
    }

    public RequestMetrics getMetrics() {
        return metrics;
    }

    public Shard getShard() {
        return shard;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // Large reads let a whole Produce request arrive in one buffer, which is then used without a copy.
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 16 * 1024, 1 << 20));
        pacer.addConnection(this);
    }

    /** The timeouts exclude the wait for this call. */
    void startDispatching() {
        started = true;
        recordActivity();
        timeoutCheck = shard.getLoop().schedulePeriodic(timeouts.getCheckIntervalMs(), this::checkTimeouts);
        if (!session.isAuthenticated()) {
            shard.getLoop().scheduleMs(session.getLimits().authenticationTimeoutMs(), this::checkAuthentication);
        }
        resumeDispatching();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (closed) {
            input.release();
            return;
        }
        recordActivity();
        lastReadNanos = shard.getLoop().getClock().getMonotonicNanos();
        frames.addInput(input);
        if (frames.getQueuedBytes() >= MAX_QUEUED_INPUT_BYTES
                || limits.getBudget(Pool.REQUESTS).isExhausted()) {
            channel.config().setAutoRead(false);
        }
        resumeDispatching();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        startDraining();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        String tlsProblem = TlsErrors.findDescription(cause);
        if (tlsProblem != null || cause instanceof IOException) {
            LOG.debug(
                    "Connection from {} failed: {}",
                    channel.remoteAddress(),
                    tlsProblem != null ? tlsProblem : cause.toString());
            var _ = channel.close();
        } else {
            LOG.error(
                    "Unexpected error on the connection from {}; report this as a bug", channel.remoteAddress(), cause);
            closeChannel(cause.toString());
        }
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
        return lastReadNanos;
    }

    ResponseQueue getResponseQueue() {
        return responses;
    }

    void recordActivity() {
        timeouts.recordActivity();
    }

    /** Thread-safe. */
    void releaseFrame(ByteBuf frame) {
        limits.getBudget(Pool.REQUESTS).releaseBytes(frame.readableBytes());
        frame.release();
    }

    /** See {@link MetadataPrompt}. Thread-safe. */
    public void promptMetadataRefresh(int randomValue) {
        shard.getLoop().execute(() -> metadataPrompt.schedulePrompt(randomValue));
    }

    /** Thread-safe. */
    public void recordProduceWithoutAcks() {
        metadataPrompt.recordProduceWithoutAcks();
    }

    /** Whether the peer has closed the connection and its remaining requests are being dispatched. */
    boolean isDraining() {
        return draining;
    }

    /** Schedules a turn, unless it could neither dispatch a request nor change whether the socket is read. */
    void resumeDispatching() {
        boolean hasWork = frames.getQueuedBytes() > 0
                || !dispatcher.isIdle()
                || draining
                || !channel.config().isAutoRead();
        if (hasWork && !turnScheduled && !closed) {
            turnScheduled = true;
            loopFlow.execute(turnTask);
        }
    }

    /** A large response that the client does not read holds memory that others may need before the next periodic check. */
    void scheduleTimeoutCheck() {
        shard.getLoop().scheduleMs(ConnectionTimeouts.OTHER_RESPONSE_TIMEOUT_MS, this::checkTimeouts);
    }

    private void runTurn() {
        turnScheduled = false;
        int requestCount = 0;
        int byteCount = 0;
        while (!closed && (draining || canDispatch()) && dispatcher.dispatchPendingFrame()) {
            if (frames.getQueuedBytes() > 0
                    && (requestCount == MAX_TURN_REQUEST_COUNT || byteCount >= MAX_TURN_BYTES)) {
                resumeDispatching();
                return;
            }
            ByteBuf frame = pollFrame();
            if (frame == null) {
                break;
            }
            requestCount++;
            byteCount += frame.readableBytes();
            if (!session.expectsRawToken()) {
                metadataPrompt.recordRequest(RequestDecoder.getApiKey(frame));
            }
            dispatcher.addFrame(frame);
        }
        if (draining && dispatcher.isIdle()) {
            releaseResources();
        } else if (!closed) {
            if (frames.getPartialFrameSize() > 0) {
                timeouts.recordPartialFrame();
            }
            channel.config().setAutoRead(canDispatch() && dispatcher.isIdle() && hasReadMemory());
        }
    }

    /** A producer with acks=0 may close right after its last write, so received requests still count. */
    private void startDraining() {
        if (session.isAuthenticated() && !session.hasExchange()) {
            draining = true;
            responses.scheduleWrite();
            resumeDispatching();
        } else {
            releaseResources();
        }
    }

    /** Dispatches no further request. */
    public void closeChannel(String reason) {
        if (!closed) {
            LOG.info("Closing the connection from {}: {}", channel.remoteAddress(), reason);
            releaseResources();
            var _ = channel.close();
        }
    }

    private boolean canDispatch() {
        if (!started || metadataPrompt.isClosing()) {
            return false;
        }
        if (!session.isAuthenticated() || session.hasExchange()) {
            return responses.isEmpty() && responses.hasCapacity();
        }
        long muteNanos = session.getRemainingMuteNanos();
        if (muteNanos > 0 && !unmuteScheduled) {
            unmuteScheduled = true;
            shard.getLoop().scheduleNanos(muteNanos, () -> {
                unmuteScheduled = false;
                recordActivity();
                resumeDispatching();
            });
        }
        return muteNanos == 0 && responses.hasCapacity();
    }

    private RequestFrameDecoder.SizeRange getFrameSizes() {
        return session.isAuthenticated()
                ? requestSizes
                : new RequestFrameDecoder.SizeRange(
                        session.expectsRawToken() ? 1 : RequestFrameDecoder.MIN_FRAME_BYTES,
                        session.getLimits().maxUnauthenticatedRequestBytes(),
                        "sasl.server.max.receive.size");
    }

    private void checkAuthentication() {
        if (!session.isAuthenticated()) {
            closeChannel("not authenticated within connection.authentication.timeout.ms="
                    + session.getLimits().authenticationTimeoutMs());
        }
    }

    private @Nullable ByteBuf pollFrame() {
        if (closed) {
            return null;
        }
        ByteBuf frame = null;
        try {
            frame = frames.pollFrame(getFrameSizes());
        } catch (MalformedDataException e) {
            closeChannel(String.valueOf(e.getMessage()));
        }
        if (frame != null) {
            timeouts.recordCompleteFrame();
            readAdmission.releaseOvercommit();
        }
        return frame;
    }

    private boolean hasReadMemory() {
        boolean admitted = readAdmission.tryAdmitRead(!responses.isEmpty(), frames.getPartialFrameSize());
        if (!admitted && !memoryRetryScheduled) {
            CodeProbes.recordHit("kafka.request_memory_exhausted");
            memoryRetryScheduled = true;
            shard.getLoop().scheduleMs(MEMORY_RETRY_MS, () -> {
                memoryRetryScheduled = false;
                resumeDispatching();
            });
        }
        return admitted;
    }

    private void checkTimeouts() {
        if (!channel.isOpen()) {
            startDraining();
            return;
        }
        String reason =
                timeouts.findCloseReason(!responses.isEmpty() || !dispatcher.isIdle() || unmuteScheduled, responses);
        if (reason != null) {
            closeChannel(reason);
        }
    }

    private void releaseResources() {
        closed = true;
        pacer.removeConnection(this);
        if (timeoutCheck != null) {
            timeoutCheck.cancel();
        }
        dispatcher.close();
        frames.releaseBuffers();
        readAdmission.releaseOvercommit();
        responses.scheduleWrite();
    }
}
