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
import io.runflat.kafka.security.ClientSession;
import io.runflat.replication.Shard;
import io.runflat.transport.tls.TlsErrors;
import java.io.IOException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection, owned by a shard's event loop. It dispatches requests in arrival order without waiting for
 * earlier responses, except that a Fetch waits for the previous Fetch. During authentication it dispatches one
 * request at a time. It stops reading while a limit is reached or a quota mutes it.
 */
public final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    private static final long MEMORY_RETRY_MS = 5;

    private final Channel channel;
    private final String listenerName;
    private final Shard shard;
    private final ApiRegistry registry;
    private final ConnectionLimits limits;
    private final ClientSession session;
    private final RequestMetrics metrics;
    private final ConnectionPacer pacer;
    private final RequestFrameDecoder.SizeRange requestSizes;
    private final RequestFrameDecoder frames;
    private final ResponseQueue responses;
    private final ReadAdmission readAdmission;
    private final ConnectionTimeouts timeouts;
    /** A Fetch behind another Fetch, or a request that waits for heap. */
    private @Nullable ByteBuf blockedFrame;

    /** The estimated heap of {@code blockedFrame} if it waits for heap, otherwise 0. */
    private long blockedHeapBytes;

    private @Nullable ScheduledTask timeoutCheck;

    private boolean started;
    private boolean memoryRetryScheduled;
    private boolean unmuteScheduled;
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
        this.metrics = metrics;
        this.channel = channel;
        this.listenerName = listenerName;
        this.shard = shard;
        this.registry = registry;
        this.limits = limits;
        this.session = session;
        this.requestSizes = new RequestFrameDecoder.SizeRange(
                RequestFrameDecoder.MIN_FRAME_BYTES, limits.maxRequestBytes(), "socket.request.max.bytes");
        this.frames = new RequestFrameDecoder(channel.alloc(), limits.requestMemory());
        this.responses = new ResponseQueue(this, limits.responseMemory());
        this.readAdmission = new ReadAdmission(limits.requestMemory());
        this.timeouts = new ConnectionTimeouts(limits, shard.getLoop().getClock());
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
        dispatchRequests();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (closed) {
            input.release();
            return;
        }
        recordActivity();
        frames.addInput(input);
        dispatchRequests();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        // A producer with acks=0 may close right after its last write, so received Produce requests still count.
        for (ByteBuf frame = pollFrame(); frame != null; frame = pollFrame()) {
            if (session.isAuthenticated() && RequestDecoder.getApiKey(frame) == ApiKeys.PRODUCE.id) {
                dispatchFrame(frame);
                if (blockedHeapBytes > 0) {
                    break;
                }
            } else {
                releaseFrame(frame);
            }
        }
        releaseResources();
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

    ResponseQueue getResponseQueue() {
        return responses;
    }

    void recordActivity() {
        timeouts.recordActivity();
    }

    /** Thread-safe. */
    void releaseFrame(ByteBuf frame) {
        limits.requestMemory().releaseBytes(frame.readableBytes());
        frame.release();
    }

    void dispatchRequests() {
        while (channel.isOpen() && canDispatch() && !isWaitingForHeap()) {
            ByteBuf frame = pollFrame();
            if (frame == null) {
                break;
            }
            if (responses.hasFetchInFlight() && RequestDecoder.getApiKey(frame) == ApiKeys.FETCH.id) {
                blockedFrame = frame;
                break;
            }
            dispatchFrame(frame);
        }
        if (!closed) {
            if (frames.getPartialFrameSize() > 0) {
                timeouts.recordPartialFrame();
            }
            channel.config().setAutoRead(canDispatch() && blockedFrame == null && hasReadMemory());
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
        if (!started) {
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
                dispatchRequests();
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
        ByteBuf frame = blockedFrame;
        blockedFrame = null;
        blockedHeapBytes = 0;
        if (frame != null || closed) {
            return frame;
        }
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

    private void dispatchFrame(ByteBuf frame) {
        RequestDecoder.DecodedRequest decoded;
        try {
            decoded = RequestDecoder.decodeRequest(frame, registry, session);
        } catch (RuntimeException e) {
            releaseFrame(frame);
            closeChannel("invalid request: " + e);
            return;
        }
        ApiKeys key = decoded.api().key();
        RequestHeap.Reservation heap = limits.requestHeap().tryReserve(key, decoded.heapBytes(), !responses.isEmpty());
        if (heap == null && limits.requestHeap().shouldWait(key, decoded.heapBytes())) {
            // Only the frame is kept, since the decoded request is part of what the budget limits.
            CodeProbes.recordHit("kafka.request_heap_exhausted");
            blockedFrame = frame;
            blockedHeapBytes = decoded.heapBytes();
            scheduleMemoryRetry();
            return;
        }
        if (heap == null) {
            releaseFrame(frame);
            closeChannel("the heap for large requests is exhausted, and a " + key.name + " request needs about "
                    + decoded.heapBytes() + " bytes");
            return;
        }
        InFlightRequest request = new InFlightRequest(this, key, decoded.header(), frame, decoded.recordRanges(), heap);
        if (key != ApiKeys.PRODUCE) {
            releaseFrame(frame);
        }
        responses.addRequest(request);
        try {
            decoded.api().handler().accept(decoded.body(), request);
        } catch (RuntimeException e) {
            heap.releaseBytes();
            LOG.error("The handler of {} failed; report this as a bug", request, e);
            closeChannel(e.toString());
        }
    }

    private boolean isWaitingForHeap() {
        if (blockedFrame == null || blockedHeapBytes == 0) {
            return false;
        }
        ApiKeys key = ApiKeys.forId(RequestDecoder.getApiKey(blockedFrame));
        if (limits.requestHeap().canRetry(key, blockedHeapBytes, !responses.isEmpty())) {
            return false;
        }
        scheduleMemoryRetry();
        return true;
    }

    private boolean hasReadMemory() {
        boolean admitted = readAdmission.tryAdmitRead(!responses.isEmpty(), frames.getPartialFrameSize());
        if (!admitted && !memoryRetryScheduled) {
            CodeProbes.recordHit("kafka.request_memory_exhausted");
            scheduleMemoryRetry();
        }
        return admitted;
    }

    private void scheduleMemoryRetry() {
        if (!memoryRetryScheduled) {
            memoryRetryScheduled = true;
            shard.getLoop().scheduleMs(MEMORY_RETRY_MS, () -> {
                memoryRetryScheduled = false;
                dispatchRequests();
            });
        }
    }

    private void checkTimeouts() {
        if (!channel.isOpen()) {
            releaseResources();
            return;
        }
        String reason = timeouts.findCloseReason(!responses.isEmpty() || unmuteScheduled, responses.hasUnsentBytes());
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
        if (blockedFrame != null) {
            releaseFrame(blockedFrame);
            blockedFrame = null;
        }
        frames.releaseBuffers();
        readAdmission.releaseOvercommit();
        responses.scheduleWrite();
    }
}
