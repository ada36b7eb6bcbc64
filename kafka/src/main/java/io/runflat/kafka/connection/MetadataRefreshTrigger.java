package io.runflat.kafka.connection;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.replication.ClientActivity;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Makes a client refresh its metadata, by having its connection closed between two requests. An unresponsive broker
 * closes no socket, so its clients otherwise learn of its successors only after their request timeout. A client whose
 * batches are forwarded gets no error, and would learn of their leader only at its periodic refresh. Owned by the
 * connection's loop.
 *
 * <p>Forwarding closes no connection of librdkafka or kafka-python. The first would retry the requests that cross the
 * close behind later ones, and gets a leader hint instead. The second would discard the responses that it reads
 * together with the close, so it is made to close the connection itself.
 */
public final class MetadataRefreshTrigger {
    /** After the first response with {@link #THROTTLE_TIME_MS}, the requests in transit arrive within this time. */
    private static final int TRANSIT_TIME_MS = 100;

    /** Keeps the client of a forwarded batch from sending until it has seen the close. */
    public static final int THROTTLE_TIME_MS = 2 * TRANSIT_TIME_MS;

    /** A client that takes longer to read a response gets another byte after its next one. */
    private static final long UNEXPECTED_BYTE_DELAY_MS = 10;

    /**
     * A client that lost its connections to all healthy brokers at once would send the refresh to the unresponsive one.
     */
    private static final int SPREAD_MS = 2_000;

    /** The client gets at least this long to read the last response, which a reset could discard. */
    private static final long POLL_INTERVAL_MS = 50;

    private final ClientConnection connection;
    private final ResponseQueue responses;
    private final EventLoop loop;
    private final LingeringClose lingeringClose;
    private @Nullable ScheduledTask unexpectedByteTask;

    private boolean closeScheduled;
    private boolean hasFetched;
    private boolean hasProduced;
    private boolean closing;

    /** Whether the lingering close only makes a producer reconnect and refresh its metadata. */
    private boolean closesForRefresh;

    private boolean isAwaitedByBarrier;

    MetadataRefreshTrigger(ClientConnection connection, ResponseQueue responses, LingeringClose lingeringClose) {
        this.lingeringClose = lingeringClose;
        this.connection = connection;
        this.responses = responses;
        this.loop = connection.getShard().getLoop();
    }

    /**
     * Returns whether the responses to a forwarded producer carry {@link #THROTTLE_TIME_MS}. kafka-python has no timer
     * for the end of a throttle time, so its last batches would wait until they expire, unless the broker stops.
     */
    public static boolean shouldThrottle(ClientSoftware software, boolean isBrokerStopping) {
        return software != ClientSoftware.LIBRDKAFKA && (isBrokerStopping || !software.closesAtUnexpectedInput());
    }

    void recordRequest(short apiKey) {
        hasFetched |= apiKey == ApiKeys.FETCH.id;
        hasProduced |= apiKey == ApiKeys.PRODUCE.id;
    }

    boolean hasFetched() {
        return hasFetched;
    }

    boolean hasProduced() {
        return hasProduced;
    }

    /** While this is true no request starts, so the client's retries duplicate nothing. */
    boolean isClosing() {
        return closing || (lingeringClose.blocksRequests() && !isAwaitedByBarrier);
    }

    /**
     * Lets the queued requests start although the close has begun, and returns whether it did. The close waits for the
     * held batches of this connection, which may wait for the broker whose {@link InputBarrier} awaits these requests.
     */
    boolean admitAwaitedRequests() {
        isAwaitedByBarrier = closesForRefresh && lingeringClose.blocksRequests();
        return isAwaitedByBarrier;
    }

    void onTurnEnded() {
        isAwaitedByBarrier = false;
    }

    /**
     * Called before a dispatch. Requests that may have waited in the socket for their timeout are not forwarded. Their
     * rejections would interleave with the retries of the first ones, whereas the close fails them all at once.
     */
    void checkBacklog() {
        ClientActivity activity = connection.getActivity();
        if (activity.hasForwardedBatch()
                && !lingeringClose.isStarted()
                && getBacklogAgeMs() > activity.getForwardedTimeoutMs() * 3L / 4) {
            var _ = lingeringClose.start(true);
        }
    }

    void onResponseSent() {
        if (connection.getActivity().isCloseRequested() && !lingeringClose.isStarted()) {
            lingeringClose.recordResponse();
            closesForRefresh = true;
            var _ = lingeringClose.start(true);
        }
        boolean hasForwardedBatch = connection.getActivity().hasForwardedBatch();
        if (hasForwardedBatch || lingeringClose.needsResponseTimes()) {
            lingeringClose.recordResponse();
        }
        ClientSoftware software = connection.getProducerSoftware();
        if (!hasForwardedBatch || closeScheduled || software == ClientSoftware.LIBRDKAFKA) {
            return;
        }
        if (software.closesAtUnexpectedInput()) {
            if (unexpectedByteTask != null) {
                unexpectedByteTask.cancel();
            }
            unexpectedByteTask = loop.scheduleMs(UNEXPECTED_BYTE_DELAY_MS, this::writeUnexpectedByte);
        } else {
            closeScheduled = true;
            loop.scheduleMs(TRANSIT_TIME_MS, this::closeAfterBacklog);
        }
    }

    /** A client that still has a request in flight takes the byte as the start of its next response. */
    private void writeUnexpectedByte() {
        if (responses.isEmpty()
                && responses.getUnsentBytes() == 0
                && !lingeringClose.isStarted()
                && connection.getChannel().isOpen()) {
            CodeProbes.recordHit("kafka.unexpected_byte_written");

            responses.writeFirstByte();
        }
    }

    /** {@code randomValue} selects the connection's delay. */
    void scheduleTrigger(int randomValue) {
        if (isUseful()) {
            loop.scheduleMs(Math.floorMod(randomValue, SPREAD_MS), () -> {
                closing = true;
                closeWhenIdle(false);
            });
        }
    }

    /**
     * A Java producer keeps waiting for its requests to the unresponsive broker, and once it knows the successors, it
     * stops sending to those too. Records with acks=0 that are in transit would be lost.
     */
    private boolean isUseful() {
        return switch (ClientSoftware.getSoftware(connection.getChannel())) {
            case JAVA -> hasFetched;
            case LIBRDKAFKA -> (hasFetched || hasProduced) && !connection.hasProducedWithoutAcks();
            case KAFKA_PYTHON, LIKE_KAFKA_PYTHON, KAFKAJS, FRANZ_GO, OTHER_NAMED, OTHER -> false;
        };
    }

    /** A backlog that the client had to send again could reach this broker after later batches reach the leader. */
    private void closeAfterBacklog() {
        checkBacklog();
        if (getBacklogAgeMs() > 0
                && !lingeringClose.isStarted()
                && connection.getChannel().isOpen()) {
            loop.scheduleMs(POLL_INTERVAL_MS, this::closeAfterBacklog);
        } else {
            CodeProbes.recordHit("kafka.forwarded_producer_closed");
            closesForRefresh = !lingeringClose.isStarted();
            var _ = lingeringClose.start(true);
        }
    }

    private long getBacklogAgeMs() {
        long nowMs = loop.getClock().getMonotonicMs();
        return connection.getActivity().getBacklogAgeMs(nowMs, nowMs);
    }

    private void closeWhenIdle(boolean wasIdle) {
        boolean isIdle = responses.isEmpty();
        if (wasIdle && isIdle) {
            CodeProbes.recordHit("kafka.metadata_refresh_prompted");
            connection.closeChannel("a peer is silent, and the client must refresh its metadata");
        } else if (connection.getChannel().isOpen()) {
            loop.scheduleMs(POLL_INTERVAL_MS, () -> closeWhenIdle(isIdle));
        }
    }
}
