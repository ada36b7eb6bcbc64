package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordStage;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.FollowerMessages;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.CoalescedTask;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of one follower connection. It coalesces the streams that have changed into one message.
 *
 * <p>It sends at the end of the cycle. The socket then applies the {@link PacingInterval}.
 */
public final class ReplicationSender implements ConnectionListener, FollowerMessages.Handler {
    /** One turn of a stream in the rotation. */
    static final int MAX_CHUNK_BYTES = 256 * 1024;
    /** The duration of a read lease from the ISR. */
    private static final long RECENT_RESPONSE_MS = ShardContext.FOLLOWER_LEASE_MS;

    private static final long NOT_WAITING = Long.MAX_VALUE;
    private static final int MAX_MESSAGE_BYTES = 512 * 1024;
    private static final int MAX_UNFRAGMENTED_BYTES = ConnectionKind.LIVE.getWindowBytes() / 2;
    private static final long KEEP_ALIVE_INTERVAL_MS = RECENT_RESPONSE_MS / 2;
    private static final long RECENT_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(RECENT_RESPONSE_MS);
    private static final long IDLE_TIMEOUT_MS = 10_000;
    private static final long MAX_LAG_TIMEOUT_MS = 5_000;
    private static final int LAG_TIMEOUT_PER_DELAY = 8;
    private static final int DELAY_SMOOTHING_SAMPLES = 16;

    /** One partition's share of a connection. */
    public interface Stream {
        /** Writes the next entries, and queues the stream again if more can be sent at once. */
        void writeEntries(ByteBuf message);

        /** Orders the streams of a catch-up connection, the lowest first. */
        long countUnsentRecords();

        void onReport(int partitionEpoch, long receivedOffset, long durableOffset, boolean complete);

        void onLogStartDurable(long startOffset);

        void onAppendSpace(boolean hasSpace);

        /** The requests of one message have the same {@code receiveNanos}, so one round trip confirms them all. */
        void onConfirmationRequest(long receiveNanos);

        /** The follower ended the stream, so it is not told. */
        void onLost(boolean connectionClosed);
    }

    public interface StreamSource {
        /** Returns null if the subscription does not match this shard's metadata or a newer one exists. */
        @Nullable
        Stream openStream(Subscription subscription, ReplicationSender sender);
    }

    private final ShardContext shard;
    private final StreamSource streamSource;
    private final Consumer<ReplicationSender> closeListener;
    private final ConnectionKind kind;
    private final Connection connection;
    private final CoalescedTask sendTask;
    private final FragmentSender fragments;
    private final Long2ObjectHashMap<Stream> streams = new Long2ObjectHashMap<>();
    /** Subscriptions that are ahead of or behind this shard's metadata, by stream ID. */
    private final Map<Long, Subscription> deferredSubscriptions = new LinkedHashMap<>();

    private final ArrayDeque<Stream> sendQueue = new ArrayDeque<>();
    private final Set<Runnable> responseListeners = new LinkedHashSet<>();

    /** The latest subscription, which identifies the follower. */
    private @Nullable Subscription lastSubscription;

    private long creditBytes;

    /** Credit from the follower that waits for this broker's throttle. */
    private long withheldCreditBytes;

    private long expectedBytes;
    private long acknowledgmentDelayNanos;
    private long minAcknowledgmentDelayNanos = Long.MAX_VALUE;
    private long firstEnqueueNanos;
    private long lastSendNanos;
    private long lastEchoedSendNanos;
    private long lastSendMs;
    private long lastReceiveMs;
    private long lastReceiveNanos;
    private long firstPendingSendMs = NOT_WAITING;
    private boolean closed;

    ReplicationSender(
            ShardContext shard,
            StreamSource streamSource,
            ConnectionKind kind,
            Connection connection,
            Consumer<ReplicationSender> closeListener) {
        this.shard = shard;
        this.streamSource = streamSource;
        this.closeListener = closeListener;
        this.kind = kind;
        this.connection = connection;
        this.sendTask = new CoalescedTask(shard.getLoop(), this::sendQueued);
        this.fragments = new FragmentSender(shard, MAX_CHUNK_BYTES);
        this.creditBytes = kind.getWindowBytes();
        this.lastSendNanos = getNanos();
        this.lastEchoedSendNanos = lastSendNanos - RECENT_RESPONSE_NANOS;
        this.lastSendMs = shard.getTimeMs();
        this.lastReceiveMs = shard.getTimeMs();
        shard.getTicker().createTask(this::onTick).activate();
    }

    ConnectionKind getKind() {
        return kind;
    }

    int getProtocolVersion() {
        return connection.getProtocolVersion();
    }

    FragmentSender getFragments() {
        return fragments;
    }

    /** Only a single batch can be that large, since it exceeds {@link #MAX_CHUNK_BYTES}. */
    boolean needsFragments(int sizeBytes) {
        return sizeBytes > MAX_UNFRAGMENTED_BYTES && kind == ConnectionKind.LIVE;
    }

    boolean belongsTo(BrokerInfo broker) {
        return lastSubscription != null
                && lastSubscription.brokerId() == broker.id()
                && lastSubscription.brokerEpoch() == broker.epoch();
    }

    /**
     * Fragments have a smaller window, so a follower that responds gets proportionally more time for the same backlog.
     */
    long getLagTimeoutMs() {
        long timeoutMs = getResponseTimeoutMs();
        return fragments.isTransferring() && getIdleTimeMs() <= timeoutMs
                ? Math.min(timeoutMs * kind.getWindowBytes() / FragmentSender.WINDOW_BYTES, MAX_LAG_TIMEOUT_MS)
                : timeoutMs;
    }

    /** Grows with the acknowledgment delay, so that overload does not make ISRs flap. */
    private long getResponseTimeoutMs() {
        long delayMs = TimeUnit.NANOSECONDS.toMillis(LAG_TIMEOUT_PER_DELAY * acknowledgmentDelayNanos);
        return Math.min(LagDetector.BASE_TIMEOUT_MS + delayMs, MAX_LAG_TIMEOUT_MS);
    }

    /** Excludes the distance to the follower, which fewer packets do not shorten. */
    long getQueueingDelayNanos() {
        return Math.max(0, acknowledgmentDelayNanos - minAcknowledgmentDelayNanos);
    }

    /** Counts from the send time that the follower echoed, so a response that waited out a pause is not recent. */
    boolean hasRecentResponse() {
        return getNanos() - lastEchoedSendNanos < RECENT_RESPONSE_NANOS;
    }

    /** The send time of the latest message to which the follower is known to have responded. */
    long getEchoedSendNanos() {
        return lastEchoedSendNanos;
    }

    /** Returns whether the follower has answered a message from after {@code timeNanos}. Sends one if there is none. */
    boolean requireResponseAfter(long timeNanos) {
        if (lastEchoedSendNanos - timeNanos >= 0) {
            return true;
        }
        // One response covers several messages, and echoes the time of the oldest.
        if (!closed && (lastSendNanos - timeNanos < 0 || firstPendingSendMs == NOT_WAITING)) {
            sendMessage(startMessage(0));
        }
        return false;
    }

    /** Runs {@code listener} once, after the follower's next message. */
    void addResponseListener(Runnable listener) {
        responseListeners.add(listener);
    }

    /** Returns the time since the first message that was sent after the follower's last one, or 0. */
    long getIdleTimeMs() {
        return Math.max(0, shard.getTimeMs() - firstPendingSendMs);
    }

    void addExpectedBytes(int byteCount) {
        expectedBytes += byteCount;
        scheduleSend();
    }

    void enqueueStream(Stream stream) {
        if (sendQueue.isEmpty()) {
            firstEnqueueNanos = getNanos();
        }
        sendQueue.add(stream);
        scheduleSend();
    }

    void removeStream(long streamId) {
        streams.remove(streamId);
    }

    void retryDeferredSubscriptions() {
        deferredSubscriptions.values().removeIf(this::openStream);
    }

    private boolean openStream(Subscription subscription) {
        Stream stream = streamSource.openStream(subscription, this);
        if (stream == null) {
            return false;
        }
        streams.put(subscription.streamId(), stream);
        return true;
    }

    private void scheduleSend() {
        if (!sendQueue.isEmpty() && creditBytes > 0) {
            sendTask.requestRun();
        }
    }

    private void sendQueued() {
        while (!closed && !sendQueue.isEmpty() && creditBytes > 0) {
            if (kind == ConnectionKind.LIVE) {
                shard.getLoop().recordStage(RecordStage.SEND, firstEnqueueNanos);
            }
            long overheadBytes = (long) sendQueue.size() * LeaderMessages.DATA_ENTRY_OVERHEAD;
            ByteBuf message =
                    startMessage(Math.clamp(expectedBytes + overheadBytes, 0, MAX_MESSAGE_BYTES + MAX_CHUNK_BYTES));
            writeStreams(message);
            expectedBytes = sendQueue.isEmpty() ? 0 : expectedBytes - message.readableBytes();
            sendMessage(message);
        }
    }

    /**
     * Live streams are served round-robin. Catch-up serves the smallest backlog first: with equal shares of a rate
     * below the sum of the append rates, no stream would reach its log end and leave the rate to the others.
     */
    private void writeStreams(ByteBuf message) {
        boolean isCatchUp = kind != ConnectionKind.LIVE;
        if (isCatchUp && sendQueue.size() > 1) {
            List<Stream> streams = new ArrayList<>(sendQueue);
            streams.sort(Comparator.comparingLong(Stream::countUnsentRecords));
            sendQueue.clear();
            sendQueue.addAll(streams);
        }
        while (!sendQueue.isEmpty() && message.readableBytes() < MAX_MESSAGE_BYTES) {
            Stream stream = sendQueue.remove();
            stream.writeEntries(message);
            if (isCatchUp
                    && stream.equals(sendQueue.peekLast())
                    && stream.countUnsentRecords() <= sendQueue.element().countUnsentRecords()) {
                // It has enqueued itself again, and its backlog is still the smallest.
                sendQueue.addFirst(sendQueue.removeLast());
            }
        }
    }

    private void releaseCredit() {
        if (kind != ConnectionKind.THROTTLED
                || shard.getLeaderThrottle().tryAcquire(shard.getImage().overrides(), withheldCreditBytes)) {
            creditBytes += withheldCreditBytes;
            withheldCreditBytes = 0;
        }
    }

    private ByteBuf startMessage(int entryBytes) {
        lastSendNanos = getNanos();
        lastSendMs = shard.getTimeMs();
        ByteBuf message = connection.allocateMessage(LeaderMessages.HEADER_SIZE + entryBytes);
        LeaderMessages.writeHeader(message, lastSendNanos);
        return message;
    }

    private void sendMessage(ByteBuf message) {
        creditBytes -= message.readableBytes();
        firstPendingSendMs = Math.min(firstPendingSendMs, shard.getTimeMs());
        connection.sendPaced(message, shard.getPacingIntervalNanos());
    }

    /** The follower answers every message, so the keep-alive detects a half-open connection at both ends. */
    private boolean onTick() {

        if (!closed && withheldCreditBytes > 0) {
            releaseCredit();
            scheduleSend();
        }
        if (!closed && shard.getTimeMs() - lastReceiveMs > IDLE_TIMEOUT_MS) {
            connection.close();
            onClosed(CloseCause.FAILED);
        } else if (!closed && shard.getTimeMs() - lastSendMs > KEEP_ALIVE_INTERVAL_MS) {
            sendMessage(startMessage(0));
        }
        return !closed;
    }

    @Override
    public void onMessage(ByteBuf message) {
        lastReceiveMs = shard.getTimeMs();
        lastReceiveNanos = getNanos();
        firstPendingSendMs = NOT_WAITING;
        FollowerMessages.readMessage(message, this);
        if (!responseListeners.isEmpty()) {
            List<Runnable> listeners = List.copyOf(responseListeners);
            responseListeners.clear();
            listeners.forEach(Runnable::run);
        }
        scheduleSend();
    }

    @Override
    public void onHeader(long echoedTimeNanos, int grantedBytes) {
        withheldCreditBytes += grantedBytes;
        fragments.addCredit(grantedBytes);
        releaseCredit();
        if (echoedTimeNanos != FollowerMessages.NO_ECHO) {
            lastEchoedSendNanos = echoedTimeNanos;
            fragments.recordEcho(echoedTimeNanos);
            if (kind == ConnectionKind.LIVE) {
                shard.getLoop().recordStage(RecordStage.ROUND_TRIP, echoedTimeNanos);
                shard.recordFollowerDelay(getNanos() - echoedTimeNanos);
            }
            // Clamped, so that one pause of the follower does not raise its timeout by much.
            long sampleNanos =
                    Math.clamp(getNanos() - echoedTimeNanos, 0, TimeUnit.MILLISECONDS.toNanos(getResponseTimeoutMs()));
            acknowledgmentDelayNanos += (sampleNanos - acknowledgmentDelayNanos) / DELAY_SMOOTHING_SAMPLES;
            minAcknowledgmentDelayNanos = Math.min(minAcknowledgmentDelayNanos, sampleNanos);
        }
    }

    @Override
    public void onSubscribe(Subscription subscription) {
        lastSubscription = subscription;
        onUnsubscribe(subscription.streamId());
        if (!openStream(subscription)) {
            deferredSubscriptions.put(subscription.streamId(), subscription);
        }
    }

    @Override
    public void onReport(long streamId, int partitionEpoch, long receivedOffset, long durableOffset, boolean complete) {
        Stream stream = streams.get(streamId);
        if (stream != null) {
            stream.onReport(partitionEpoch, receivedOffset, durableOffset, complete);
        }
    }

    @Override
    public void onLogStartDurable(long streamId, long startOffset) {
        Stream stream = streams.get(streamId);
        if (stream != null) {
            stream.onLogStartDurable(startOffset);
        }
    }

    @Override
    public void onAppendSpace(long streamId, boolean hasSpace) {
        Stream stream = streams.get(streamId);
        if (stream != null) {
            stream.onAppendSpace(hasSpace);
        }
    }

    @Override
    public void onConfirmationRequest(long streamId) {
        Stream stream = streams.get(streamId);
        if (stream != null) {
            stream.onConfirmationRequest(lastReceiveNanos);
        }
    }

    @Override
    public void onUnsubscribe(long streamId) {
        deferredSubscriptions.remove(streamId);
        Stream stream = streams.remove(streamId);
        if (stream != null) {
            stream.onLost(false);
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        closed = true;
        closeListener.accept(this);
        List<Stream> lostStreams = List.copyOf(streams.values());
        streams.clear();
        lostStreams.forEach(stream -> stream.onLost(true));
    }

    private long getNanos() {
        return shard.getLoop().getClock().getMonotonicNanos();
    }
}
