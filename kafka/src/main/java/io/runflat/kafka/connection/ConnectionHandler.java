package io.runflat.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.common.ScheduledTask;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.codec.ProducePrefix;
import io.runflat.kafka.codec.RequestDecoder;
import io.runflat.kafka.codec.RequestFrameDecoder;
import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.memory.ClosedInputAdmission;
import io.runflat.kafka.memory.MemoryWait;
import io.runflat.kafka.memory.ReadAdmission;
import io.runflat.kafka.memory.ReadBufferAllocator;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.security.ClientSession;
import io.runflat.transport.netty.ReceiveQueue;
import io.runflat.transport.netty.SocketStatistics;
import io.runflat.transport.tls.TlsErrors;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the requests of one {@link ClientConnection}, on its event loop. It dispatches requests in arrival order and in
 * turns of bounded length, without waiting for earlier responses except as {@link RequestClass} says. During
 * authentication it dispatches one request at a time. It stops reading while a limit is reached or a quota mutes it.
 */
public final class ConnectionHandler extends ChannelInboundHandlerAdapter implements InputBarrier.Input {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);

    /** A turn ends after this many requests, or with the request that reaches {@link #MAX_TURN_BYTES}. */
    private static final int MAX_TURN_REQUEST_COUNT = 16;

    private static final int MAX_TURN_BYTES = 16 * 1024;

    /** Reading pauses while this much input waits for its turn. */
    private static final int MAX_QUEUED_INPUT_BYTES = 1 << 20;

    private final ClientConnection connection;
    private final ClosedInputAdmission closedInput;
    private final Channel channel;
    private final EventLoop loop;
    private final ConnectionLimits limits;
    private final ClientSession session;
    private final ConnectionPacer pacer;
    private final InputBarrier.ShardInputs shardInputs;
    private final RequestFrameDecoder.SizeRange requestSizes;
    private final RequestFrameDecoder frames;
    private final ResponseQueue responses;
    private final ReadAdmission readAdmission;
    private final MemoryWait memoryWait = new MemoryWait();
    private final ConnectionTimeouts timeouts;
    private final RequestDispatcher dispatcher;
    private final LingeringClose lingeringClose;
    private final MetadataRefreshTrigger metadataRefreshTrigger;
    private final CoordinatorLookupTrigger coordinatorLookupTrigger;
    private final Runnable startTask = this::startDispatching;
    private final Runnable turnTask = this::runTurn;
    private final BooleanSupplier mayHoldRequestBytes = this::mayHoldRequestBytes;
    private final BooleanSupplier mutePartialFrame = this::mutePartialFrame;

    private @Nullable ScheduledTask timeoutCheck;
    private @Nullable ScheduledTask authenticationCheck;
    private @Nullable ScheduledTask unmuteTask;
    private @Nullable ScheduledTask stallCheck;
    private boolean started;

    /** Whether the incomplete frame has returned its last reservation to wait for its quota. */
    private boolean partialFrameWaitsForQuota;

    private boolean memoryRetryScheduled;
    private boolean turnScheduled;

    public ConnectionHandler(
            ClientConnection connection, ApiRegistry registry, ConnectionPacer pacer, InputBarrier inputBarrier) {
        this.shardInputs = inputBarrier.getInputs(connection.getShard().getIndex());
        this.connection = connection;
        this.channel = connection.getChannel();
        this.loop = connection.getShard().getLoop();
        this.limits = connection.getLimits();
        this.session = connection.getSession();
        this.pacer = pacer;
        this.requestSizes = new RequestFrameDecoder.SizeRange(
                RequestFrameDecoder.MIN_FRAME_BYTES, limits.maxRequestBytes(), "socket.request.max.bytes");
        this.responses = new ResponseQueue(connection, this::onResponsesWritten, this::onResponseSent);
        this.readAdmission = new ReadAdmission(
                limits.memory(),
                connection.getHeldBatches(),
                this::hasUnreadBytes,
                () -> loop.execute(this::onRequestAdmitted));
        this.closedInput = new ClosedInputAdmission(limits.memory());
        this.frames = new RequestFrameDecoder(
                channel.alloc(), limits.getBudget(Pool.REQUESTS), readAdmission::getMaxAheadBytes);
        responses.runAfterRelease(readAdmission::releaseHeldReservation);
        this.timeouts = new ConnectionTimeouts(limits, loop.getClock());
        this.coordinatorLookupTrigger = new CoordinatorLookupTrigger(connection, responses);
        this.dispatcher = new RequestDispatcher(
                connection,
                registry,
                responses,
                frames::getQueuedBytes,
                coordinatorLookupTrigger::recordRequest,
                this::resumeDispatching);
        this.lingeringClose = new LingeringClose(connection, responses, this::resumeDispatching);
        this.metadataRefreshTrigger = new MetadataRefreshTrigger(connection, responses, lingeringClose);
        connection.getActivity().setOpenTimeMs(loop.getClock().getMonotonicMs());
        connection.setCloseListener(this::releaseResources);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.config()
                .setRecvByteBufAllocator(new ReadBufferAllocator(
                        () -> readAdmission.getMaxReadBytes(frames.getMissingFrameBytes()),
                        connection::recordSocketRead));
        pacer.scheduleStart(startTask);
    }

    /** The timeouts exclude the wait for this call. */
    private void startDispatching() {
        started = true;
        timeouts.recordActivity();
        timeoutCheck = loop.schedulePeriodic(timeouts.getCheckIntervalMs(), this::checkTimeouts);
        if (!session.isAuthenticated()) {
            authenticationCheck =
                    loop.scheduleMs(session.getLimits().authenticationTimeoutMs(), this::checkAuthentication);
        }
        resumeDispatching();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (connection.isClosed() || !closedInput.tryAdmitInput(input.readableBytes(), isReadAfterClose())) {
            input.release();
            return;
        }
        timeouts.recordActivity();
        shardInputs.activateInput(this);
        connection.recordRead(input.readableBytes());
        frames.addInput(input);
        if (isInputLimitReached()) {
            setReading(false);
        }
        resumeDispatching();
    }

    /** Netty reads all that a closed socket holds, even while reading is suspended. */
    private boolean isReadAfterClose() {
        return !channel.config().isAutoRead()
                && !(readAdmission.isFrameAdmitted() && frames.getMissingFrameBytes() > 0)
                && SocketStatistics.isClosedByPeer(channel);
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
            connection.closeChannel(cause.toString());
        }
    }

    @Override
    public InputProgress getProgress() {
        return connection.getInputProgress();
    }

    @Override
    public InputProgress.State getInputState(long polledNanos) {
        boolean isDecodingOnWorker =
                !dispatcher.isIdle() && dispatcher.getPendingBytes() == 0 && !dispatcher.isBusyWithoutRecords();
        if (turnScheduled || isDecodingOnWorker) {
            return InputProgress.State.RUNNABLE;
        }
        if (frames.getQueuedBytes() == 0 && dispatcher.isIdle() && connection.wasSocketEmptyAfter(polledNanos)) {
            return InputProgress.State.EMPTY;
        }
        return session.getRemainingMuteNanos() > 0 ? InputProgress.State.MUTED : InputProgress.State.BLOCKED;
    }

    @Override
    public long getMinSendTimeMs() {
        return connection.getArrivals().getMinSendTimeMs();
    }

    @Override
    public void onInputAwaited() {
        if (frames.getQueuedBytes() > 0 && metadataRefreshTrigger.admitAwaitedRequests()) {
            resumeDispatching();
        }
    }

    @Override
    public List<QueuedResponse> listAppendingRequests() {
        return responses.listAppendingRequests();
    }

    /** See {@link MetadataRefreshTrigger}. Thread-safe. */
    public void triggerMetadataRefresh(int randomValue) {
        loop.execute(() -> metadataRefreshTrigger.scheduleTrigger(randomValue));
    }

    /** See {@link LingeringClose}. Thread-safe. */
    public CompletableFuture<Void> closeForShutdown() {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        loop.execute(() -> {
            connection.markBrokerStopping();
            boolean mayReverseRetries =
                    connection.getProducerSoftware().createProfile().reversesRetries()
                            || (!metadataRefreshTrigger.hasFetched()
                                    && ClientSoftware.getSoftware(channel)
                                            .createProfile()
                                            .reversesRetries());
            if (mayReverseRetries || connection.getActivity().hasForwardedBatch()) {
                lingeringClose.recordResponse();
                ClientSoftware software = connection.getProducerSoftware();
                boolean canDepart = software == ClientSoftware.LIBRDKAFKA || software.closesAtUnexpectedInput();
                var _ = (canDepart
                                ? lingeringClose.startAfterDeparture()
                                : lingeringClose.start(metadataRefreshTrigger.hasProduced()))
                        .thenRun(() -> completion.complete(null));
                loop.scheduleMs(LingeringClose.TIMEOUT_MS, () -> completion.complete(null));
            } else {
                var _ = channel.close();
                completion.complete(null);
            }
        });
        return completion;
    }

    /**
     * A large response that the client does not read holds memory that others may need before the next periodic check.
     */
    private void onResponsesWritten(boolean hasLargeUnreadResponse) {
        if (hasLargeUnreadResponse) {
            loop.scheduleMs(ConnectionTimeouts.OTHER_RESPONSE_TIMEOUT_MS, this::checkTimeouts);
        }
        resumeDispatching();
    }

    private void onResponseSent() {
        timeouts.recordActivity();
        metadataRefreshTrigger.onResponseSent();
        coordinatorLookupTrigger.restartIdleTimeout();
        resumeDispatching();
    }

    private void onRequestAdmitted() {
        timeouts.restartPartialFrameTimeout();
        resumeDispatching();
    }

    /** Schedules a turn, unless it could neither dispatch a request nor change whether the socket is read. */
    private void resumeDispatching() {
        boolean hasWork = frames.getQueuedBytes() > 0
                || !dispatcher.isIdle()
                || connection.isDraining()
                || !channel.config().isAutoRead();
        if (hasWork && !turnScheduled && !connection.isClosed()) {
            turnScheduled = true;
            connection.getLoopFlow().execute(turnTask);
        }
    }

    private void runTurn() {
        turnScheduled = false;
        metadataRefreshTrigger.checkBacklog();
        int requestCount = 0;
        int byteCount = 0;
        while (!connection.isClosed()
                && (connection.isDraining() || canDispatch())
                && dispatcher.dispatchPendingFrame()) {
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
                metadataRefreshTrigger.recordRequest(RequestDecoder.getApiKey(frame));
            }
            dispatcher.addFrame(frame);
        }
        metadataRefreshTrigger.onTurnEnded();
        frames.compactInputs();
        dispatcher.compactPendingFrame();
        readAdmission.updateHeldReservation(mayHoldRequestBytes);
        if (connection.isDraining() && dispatcher.isIdle()) {
            connection.markClosed();
        } else if (!connection.isClosed()) {
            if (frames.getPartialFrameSize() > 0) {
                timeouts.recordPartialFrame();
            }
            setReading((canDispatch() && dispatcher.isIdle() && hasReadMemory()) || canReadAhead());
        }
    }

    private void setReading(boolean isReading) {
        if (!isReading) {
            shardInputs.activateInput(this);
        }
        channel.config().setAutoRead(isReading);
        connection.setReading(isReading);
    }

    /**
     * Reading continues while a request waits for its quota, so that a close would be seen. A former leader otherwise
     * does not forward the waiting batches; see {@link io.runflat.replication.ClientActivity}. With acks=0 nothing is
     * forwarded. A commit that the coordinator holds depends on the close too. Requests behind an admin request need
     * their exact arrival times, and may use half of the request memory.
     */
    private boolean canReadAhead() {
        boolean waitsForQuota = dispatcher.getPendingBytes() > 0
                && session.getRemainingMuteNanos() > 0
                && !connection.hasProducedWithoutAcks();
        ClientMemoryBudget budget = limits.getBudget(Pool.REQUESTS);
        boolean needsArrivalTimes = dispatcher.isBusyWithoutRecords()
                && session.isAuthenticated()
                && budget.getUsedBytes() < budget.getLimitBytes() / 2;
        return (waitsForQuota
                        || needsArrivalTimes
                        || dispatcher.isWaitingForCommit()
                        || lingeringClose.blocksRequests())
                && !isInputLimitReached();
    }

    private boolean isInputLimitReached() {
        return frames.getQueuedBytes() >= MAX_QUEUED_INPUT_BYTES
                || limits.getBudget(Pool.REQUESTS).isExhausted();
    }

    /** A producer with acks=0 may close right after its last write, so received requests still count. */
    private void startDraining() {
        if (session.isAuthenticated() && !session.hasExchange()) {
            connection.markDraining();
            responses.scheduleWrite();
            resumeDispatching();
        } else {
            connection.markClosed();
        }
    }

    private boolean canDispatch() {
        if (!started || metadataRefreshTrigger.isClosing()) {
            return false;
        }
        if (!session.isAuthenticated() || session.hasExchange()) {
            return responses.isEmpty() && responses.hasCapacity();
        }
        long muteNanos = session.getRemainingMuteNanos();
        if (muteNanos > 0 && unmuteTask == null) {
            unmuteTask = loop.scheduleNanos(muteNanos, () -> {
                unmuteTask = null;
                timeouts.recordActivity();
                resumeDispatching();
            });
        }
        return (muteNanos == 0 || session.getMuteExemption().admitsRequest(muteNanos, responses.getRequestCount()))
                && responses.hasCapacity();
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
            connection.closeChannel("not authenticated within connection.authentication.timeout.ms="
                    + session.getLimits().authenticationTimeoutMs());
        }
    }

    private @Nullable ByteBuf pollFrame() {
        if (connection.isClosed()) {
            return null;
        }
        ByteBuf frame = null;
        try {
            frame = frames.pollFrame(getFrameSizes());
            connection.getArrivals().recordConsumption(frames.getQueuedBytes(), frame != null);
        } catch (MalformedDataException e) {
            connection.closeChannel(String.valueOf(e.getMessage()));
        }
        if (frame != null) {
            partialFrameWaitsForQuota = false;
            timeouts.recordCompleteFrame();
            readAdmission.recordCompleteFrame();
        }
        return frame;
    }

    /** A tiny frame that waits, as during a mute, has followed the reserved one and needs no reservation. */
    private boolean mayHoldRequestBytes() {
        int pendingBytes = dispatcher.getPendingBytes();
        return (pendingBytes == 0 ? !dispatcher.isIdle() : pendingBytes > ReadAdmission.TINY_REQUEST_BYTES)
                || !responses.listAppendingRequests().isEmpty();
    }

    /** Returns whether the incomplete frame is a Produce request that must wait for its quota. */
    private boolean mutePartialFrame() {
        ProducePrefix produce = session.isAuthenticated() && !session.hasExchange()
                ? ProducePrefix.parsePrefix(frames.getPartialFrame())
                : null;
        partialFrameWaitsForQuota =
                produce != null && dispatcher.mustWaitForQuota(produce, frames.getPartialFrameSize());
        return partialFrameWaitsForQuota;
    }

    private void scheduleStallCheck() {
        if (stallCheck == null && readAdmission.isFrameAdmitted()) {
            stallCheck = loop.scheduleMs(ReadAdmission.STALL_CHECK_INTERVAL_MS, this::checkStall);
        }
    }

    /** While a turn is scheduled, the broker delays the frame, and not the client. */
    private void checkStall() {
        stallCheck = null;
        if (readAdmission.isFrameAdmitted()
                && !turnScheduled
                && readAdmission.pollStall(frames.getMissingFrameBytes())) {
            connection.closeChannel(
                    "request memory is exhausted and an incomplete request has stalled while others wait");
        } else {
            scheduleStallCheck();
        }
    }

    private boolean hasUnreadBytes(int maxByteCount) {
        return ReceiveQueue.hasUnreadBytes(channel, Math.min(maxByteCount, frames.getMissingFrameBytes()));
    }

    private boolean hasReadMemory() {
        boolean admitted = readAdmission.tryAdmitRead(
                !responses.isEmpty(),
                frames.getPartialFrameSize(),
                frames.getPartialFrame().readableBytes(),
                mutePartialFrame);
        if (admitted) {
            scheduleStallCheck();
            memoryWait.reset();
        } else if (!memoryRetryScheduled) {
            CodeProbes.recordHit("kafka.request_memory_exhausted");
            memoryRetryScheduled = true;
            loop.scheduleMs(memoryWait.takeDelayMs(), () -> {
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
        if (readAdmission.pollQueueProgress()
                || (partialFrameWaitsForQuota && unmuteTask != null)
                || (!channel.config().isAutoRead() && readAdmission.hasAppendBacklog())) {
            // The broker delays the request, and closing would make the client repeat the batches that are in flight.
            timeouts.restartPartialFrameTimeout();
        }
        String reason = timeouts.findCloseReason(
                !responses.isEmpty() || !dispatcher.isIdle() || unmuteTask != null,
                frames.getQueuedBytes() + dispatcher.getPendingBytes(),
                responses);
        if (reason != null) {
            connection.closeChannel(reason);
        }
    }

    private void releaseResources() {
        shardInputs.removeInput(this);
        pacer.cancelStart(startTask);
        // A timer would retain the closed connection.
        Stream.of(timeoutCheck, authenticationCheck, unmuteTask, stallCheck)
                .filter(Objects::nonNull)
                .forEach(ScheduledTask::cancel);
        dispatcher.releaseResources();
        frames.releaseBuffers();
        closedInput.releaseInput();
        readAdmission.releaseFrameReservation();
        responses.scheduleWrite();
    }
}
