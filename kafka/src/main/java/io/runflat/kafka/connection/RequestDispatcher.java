package io.runflat.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.codec.CollisionGuard;
import io.runflat.kafka.codec.ProducePrefix;
import io.runflat.kafka.codec.RequestDecoder;
import io.runflat.kafka.codec.RequestDecoder.DecodedRequest;
import io.runflat.kafka.codec.RequestFrameDecoder;
import io.runflat.kafka.codec.SizeLimitException;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.memory.MemoryWait;
import io.runflat.kafka.memory.RequestHeap;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.security.ClientSession;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Takes one connection's frames, one at a time, through decoding and admission to their handler. Large requests are
 * decoded on a worker, and no later request starts until the handler has returned. Owned by the connection's loop.
 */
final class RequestDispatcher {
    /**
     * 4,096 fields, which take well under a millisecond to decode. Admin APIs have integer keys too, and get a quarter;
     * see {@link CollisionGuard}.
     */
    private static final long MAX_INLINE_HEAP_BYTES = 1 << 20;

    /** 131,072 fields. An event loop splits a Produce request by shard in one step. */
    private static final long MAX_PRODUCE_HEAP_BYTES = 32 << 20;

    private final ClientConnection connection;
    private final ApiRegistry registry;
    private final ConnectionLimits limits;
    private final ResponseQueue responses;
    private final Consumer<ApiMessage> requestListener;
    private final Runnable resumeListener;
    private final LongSupplier queuedInputBytes;
    private final MemoryWait heapWait = new MemoryWait();

    /**
     * A frame that waits for an earlier request or for heap. The decoded request is discarded meanwhile, because it
     * uses heap.
     */
    private @Nullable ByteBuf pendingFrame;

    private boolean pendingFrameIsLarge;
    private boolean hasStartedRequest;

    /** The class of the last frame. */
    private RequestClass lastRequestClass = RequestClass.SASL;

    /** Whether a worker or a timer will resume the dispatcher. */
    private boolean suspended;

    /** This connection's part of {@link ClientMemory#getClosedConnectionBytes}. */
    private long retainedBytes;

    /** {@code resumeListener} runs when a wait for a worker or a timer has ended. */
    RequestDispatcher(
            ClientConnection connection,
            ApiRegistry registry,
            ResponseQueue responses,
            LongSupplier queuedInputBytes,
            Consumer<ApiMessage> requestListener,
            Runnable resumeListener) {
        this.connection = connection;
        this.registry = registry;
        this.limits = connection.getLimits();
        this.responses = responses;
        this.queuedInputBytes = queuedInputBytes;
        this.requestListener = requestListener;
        this.resumeListener = resumeListener;
    }

    /** Returns whether {@link #addFrame} may be called. */
    boolean isIdle() {
        return pendingFrame == null && !suspended;
    }

    void addFrame(ByteBuf frame) {
        pendingFrame = frame;
        pendingFrameIsLarge = false;
        heapWait.reset();
    }

    void compactPendingFrame() {
        if (pendingFrame != null) {
            pendingFrame = RequestFrameDecoder.compactBuffer(pendingFrame);
        }
    }

    /** After a close nothing waits, because the coordinator then drops a held commit. */
    boolean isWaitingForCommit() {
        return pendingFrame != null
                && !connection.isDraining()
                && !connection.getSession().expectsRawToken()
                && RequestClass.mustFollowCommits(RequestDecoder.getApiKey(pendingFrame))
                && responses.hasIncompleteCommit();
    }

    /** Returns whether a request other than Produce or Fetch delays the dispatch of the next one. */
    boolean isBusyWithoutRecords() {
        return !isIdle() && !lastRequestClass.carriesRecords();
    }

    /** The size of the frame that waits, or 0. */
    int getPendingBytes() {
        return pendingFrame == null ? 0 : pendingFrame.readableBytes();
    }

    /** Dispatches the pending frame if there is one and it need not wait. Returns {@link #isIdle}. */
    boolean dispatchPendingFrame() {
        ByteBuf frame = pendingFrame;
        if (frame == null || suspended || isWaitingForCommit()) {
            return isIdle();
        }
        RequestClass requestClass = connection.getSession().expectsRawToken()
                ? RequestClass.SASL
                : RequestClass.classifyApi(RequestDecoder.getApiKey(frame));
        lastRequestClass = requestClass;
        if (requestClass.isExclusive()) {
            // This request would otherwise block the input that a flush awaits.
            responses.runDeferredHandler();
        }
        if (connection.isDraining() && !requestClass.hasEffectWithoutResponse()) {
            discardPendingFrame();
        } else if (connection.isDraining()
                && requestClass == RequestClass.PRODUCE
                && connection.getSession().getRemainingMuteNanos() > 0) {
            waitForQuotaAfterClose();
        } else if (connection.isDraining() || !responses.isBlocked(requestClass)) {
            if (pendingFrameIsLarge) {
                decodeOnWorker(frame, requestClass);
            } else {
                decodeInline(frame, requestClass);
            }
        }
        return isIdle();
    }

    private void decodeInline(ByteBuf frame, RequestClass requestClass) {
        ClientMemoryBudget budget = limits.getBudget(requestClass.getHeapPool());
        DecodedRequest decoded;
        try {
            long maxHeapBytes = Math.min(
                    requestClass == RequestClass.ADMIN ? MAX_INLINE_HEAP_BYTES / 4 : MAX_INLINE_HEAP_BYTES,
                    RequestHeap.getMaxRequestBytes(budget));
            decoded = RequestDecoder.decodeRequest(
                    frame, registry, connection.getSession(), maxHeapBytes, CollisionGuard.createInline());
        } catch (SizeLimitException _) {
            CodeProbes.recordHit("kafka.request_decoded_on_worker");
            pendingFrameIsLarge = true;
            decodeOnWorker(frame, requestClass);
            return;
        } catch (RuntimeException e) {
            connection.closeChannel("invalid request: " + e);
            return;
        }
        RequestHeap heap = new RequestHeap(budget);
        if (heap.tryReserveRequest(decoded.heapBytes(), decoded.contentBytes(), !responses.isEmpty())) {
            pendingFrame = null;
            startRequest(frame, decoded, requestClass, heap, false);
        } else {
            waitForHeap(requestClass);
        }
    }

    /**
     * Each worker decodes one request at a time and only while the pool is not exhausted, which bounds the uncharged
     * heap.
     */
    private void decodeOnWorker(ByteBuf receivedFrame, RequestClass requestClass) {
        ClientMemoryBudget budget = limits.getBudget(requestClass.getHeapPool());
        if (budget.isExhausted()) {
            waitForHeap(requestClass);
            return;
        }
        ByteBuf frame = RequestFrameDecoder.compactBuffer(receivedFrame);
        pendingFrame = null;
        suspended = true;
        connection.getWorkerFlow().execute(() -> {
            Runnable nextStep = decodeLargeFrame(frame, requestClass, budget);
            connection.getLoopFlow().execute(() -> {
                suspended = false;
                nextStep.run();
                resumeListener.run();
            });
        });
    }

    /** Runs on a worker, which owns {@code frame}, and returns the next step for the connection's loop. */
    private Runnable decodeLargeFrame(ByteBuf frame, RequestClass requestClass, ClientMemoryBudget budget) {
        try {
            if (!budget.isExhausted()) {
                DecodedRequest decoded = RequestDecoder.decodeRequest(
                        frame,
                        registry,
                        connection.getSession(),
                        getMaxHeapBytes(requestClass, budget),
                        CollisionGuard.createForWorker(
                                RequestDecoder.getApiKey(frame),
                                connection.getShard().getLoop().getClock()));
                RequestHeap heap = new RequestHeap(budget);
                if (heap.tryReserveRequest(decoded.heapBytes(), decoded.contentBytes(), true)) {
                    return () -> startRequest(frame, decoded, requestClass, heap, true);
                }
            }
        } catch (RuntimeException e) {
            connection.releaseFrame(frame);
            return () -> connection.closeChannel("invalid request: " + e);
        }
        return () -> {
            pendingFrame = frame;
            if (connection.isClosed()) {
                discardPendingFrame();
            } else {
                waitForHeap(requestClass);
            }
        };
    }

    private static long getMaxHeapBytes(RequestClass requestClass, ClientMemoryBudget budget) {
        long limitBytes = RequestHeap.getMaxRequestBytes(budget);
        return requestClass == RequestClass.PRODUCE ? Math.min(limitBytes, MAX_PRODUCE_HEAP_BYTES) : limitBytes;
    }

    private void waitForHeap(RequestClass requestClass) {
        CodeProbes.recordHit("kafka.request_heap_exhausted");
        if (heapWait.hasTimedOut() && (!requestClass.carriesRecords() || connection.isDraining())) {
            connection.closeChannel("a request waited " + MemoryWait.TIMEOUT_MS + " ms for the memory pool "
                    + requestClass.getHeapPool());
            return;
        }
        suspended = true;
        connection.getShard().getLoop().scheduleMs(heapWait.takeDelayMs(), this::resume);
    }

    private void startRequest(
            ByteBuf frame, DecodedRequest decoded, RequestClass requestClass, RequestHeap heap, boolean isLarge) {
        if (connection.isClosed()) {
            heap.releaseBytes();
            connection.releaseFrame(frame);
            return;
        }
        if (decoded.body() instanceof ProduceRequestData produce
                && mustWaitForQuota(
                        new ProducePrefix(
                                Objects.requireNonNullElse(decoded.header().clientId(), ""),
                                produce.acks(),
                                produce.timeoutMs()),
                        frame.readableBytes())) {
            heap.releaseBytes();
            pendingFrame = frame;
            resumeListener.run();
            return;
        }
        if (!hasStartedRequest) {
            hasStartedRequest = true;
            ClientSoftware.recordFirstRequest(
                    connection.getChannel(),
                    decoded.api().key(),
                    decoded.header().correlationId());
        }
        requestListener.accept(decoded.body());
        ClientSession session = connection.getSession();
        session.getMuteExemption()
                .recordRequest(
                        requestClass == RequestClass.PRODUCE,
                        frame.readableBytes(),
                        session.getRemainingMuteNanos() > 0,
                        responses.getRequestCount());
        if (decoded.api().requiresAuthentication()) {
            session.applyRequestQuota(
                    Objects.requireNonNullElse(decoded.header().clientId(), ""));
        }
        QueuedResponse response =
                new QueuedResponse(connection, decoded.api().key(), requestClass, frame.readableBytes());
        Responder responder = new Responder(connection, decoded.header(), heap, responses, response);
        InFlightRequest request = new InFlightRequest(connection, decoded, frame, response, responder, isLarge);
        if (requestClass != RequestClass.PRODUCE) {
            connection.releaseFrame(frame);
        }
        responses.addResponse(response);
        Runnable handler = new HandlerCall(decoded, request);
        if (requestClass.runsOnWorker(isLarge)) {
            suspended = true;
            request.runOnWorker(() -> {
                if (requestClass.hasEffectWithoutResponse() || !request.cancelIfClosed()) {
                    handler.run();
                }
            });
            connection.getWorkerFlow().execute(() -> connection.getLoopFlow().execute(this::resume));
        } else if (mustDeferHandler(decoded)) {
            responses.deferHandler(() -> request.runStep(handler));
        } else {
            request.runStep(handler);
        }
    }

    /**
     * Metadata that waited behind a held batch could send a producer without idempotence to a leader that has been
     * replaced meanwhile. Its batches there could then pass those at the successor.
     */
    private boolean mustDeferHandler(DecodedRequest decoded) {
        return decoded.api().key() == ApiKeys.METADATA
                && connection.getInputProgress().getTopicMask() != 0
                && responses.getRequestCount() > 1;
    }

    /** Mutes the connection if it returns true. A request that has passed once passes again on an open connection. */
    boolean mustWaitForQuota(ProducePrefix produce, int sizeBytes) {
        if (produce.acks() == 0) {
            connection.recordProduceWithoutAcks();
        }
        String clientId = produce.clientId();
        boolean awaitsResponse = produce.acks() != 0 && !connection.isDraining();
        ClientSession session = connection.getSession();
        return awaitsResponse
                ? session.muteFirstProduce(clientId, sizeBytes, produce.timeoutMs())
                : session.muteUntilReservationIsDue(clientId, sizeBytes, connection.isDraining());
    }

    /**
     * Closing does not end a mute. Only a producer with acks=0 relies on its remaining requests, so only those are
     * kept.
     */
    private void waitForQuotaAfterClose() {
        ClientMemoryBudget budget = limits.getBudget(ClientMemory.Pool.REQUESTS);
        boolean isRetained =
                retainedBytes > 0 || limits.memory().getClosedConnectionBytes().get() < budget.getLimitBytes() / 2;
        if (connection.hasProducedWithoutAcks() && isRetained) {
            setRetainedBytes(getPendingBytes() + queuedInputBytes.getAsLong());
            connection.getSession().reserveProduceBytes(retainedBytes);
            suspended = true;
            connection
                    .getShard()
                    .getLoop()
                    .scheduleNanos(connection.getSession().getRemainingMuteNanos(), this::resume);
        } else {
            connection.closeChannel("it has closed above its quota, so its remaining Produce requests are discarded");
        }
    }

    private void setRetainedBytes(long byteCount) {
        limits.memory().getClosedConnectionBytes().addAndGet(byteCount - retainedBytes);
        retainedBytes = byteCount;
    }

    private void resume() {
        suspended = false;
        resumeListener.run();
    }

    void releaseResources() {
        discardPendingFrame();
        setRetainedBytes(0);
        connection.getSession().releaseReservation();
    }

    private void discardPendingFrame() {
        if (pendingFrame != null) {
            connection.releaseFrame(pendingFrame);
            pendingFrame = null;
        }
    }

    private record HandlerCall(DecodedRequest decoded, InFlightRequest request) implements Runnable {
        @Override
        public void run() {
            decoded.api().handler().accept(decoded.body(), request);
        }
    }
}
