package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.ForwardingMessages;
import io.runflat.replication.protocol.ForwardingMessages.Message;
import io.runflat.replication.protocol.ForwardingMessages.Probe;
import io.runflat.replication.protocol.ForwardingMessages.Response;
import io.runflat.replication.protocol.ForwardingMessages.Result;
import io.runflat.replication.protocol.ForwardingMessages.Status;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.Ticker;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ProtocolVersions;
import io.runflat.transport.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A connection to one {@link ForwardingService}. While it has work, it probes the peer's clock, and closes if a probe
 * gets no response. Owned by the shard's event loop.
 */
final class ForwardingClient implements ConnectionListener {
    private static final int NOT_CONNECTED = 0;
    private static final long PROBE_INTERVAL_MS = 200;

    /** A peer that resumes later rejects the batches that it has not appended. */
    private static final long PROBE_TIMEOUT_MS = ForwardedAppend.VALIDITY_MS;

    /** Bounds how long pipelined batches delay a probe, and the memory in which the peer holds them. */
    private static final int MAX_UNANSWERED_BYTES = 256 << 10;

    private final ShardContext shard;
    private final Connection connection;
    private final Runnable closeListener;
    private final Ticker.Task tickTask;
    private final Map<Long, Consumer<@Nullable Response>> resultListeners = new LinkedHashMap<>();
    private final Set<Runnable> readyListeners = new LinkedHashSet<>();

    /** The body sizes of the requests without a first result. */
    private final Map<Long, Integer> unansweredSizes = new HashMap<>();

    private long unansweredBytes;
    private long nextRequestId;

    /** Also true until the connection is established. */
    private boolean probeOpen = true;

    private long probeStartMs;
    private long peerTimeExpiryMs = Long.MIN_VALUE;
    private long peerTimeMs;

    private int protocolVersion = NOT_CONNECTED;
    private boolean closed;

    ForwardingClient(ShardContext shard, Transport transport, BrokerInfo peer, int shardIndex, Runnable closeListener) {
        this.shard = shard;
        this.closeListener = closeListener;
        this.probeStartMs = shard.getTimeMs();
        this.tickTask = shard.getTicker().createTask(this::onTick);
        this.connection = transport.connect(
                peer.internalEndpoint(), ForwardingMessages.getServiceName(shardIndex), shard.getLoop(), this);
        tickTask.activate();
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns whether the connection was closed because the peer's protocol version is too low. */
    boolean isUnsupported() {
        return protocolVersion != NOT_CONNECTED && protocolVersion < ProtocolVersions.ACKNOWLEDGED_FORWARDING;
    }

    /** Returns 0 until the connection is established. */
    int getProtocolVersion() {
        return protocolVersion;
    }

    static boolean isCompleted(@Nullable Response response) {
        return response instanceof Result result && result.status() == Status.COMPLETED;
    }

    /** The peer's monotonic time in its last response to a probe. */
    long getPeerTimeMs() {
        return peerTimeMs;
    }

    boolean canPipeline() {
        return unansweredBytes < MAX_UNANSWERED_BYTES;
    }

    long getNextRequestId() {
        return nextRequestId;
    }

    /** Returns whether a request can be sent now. Otherwise {@code listener} runs at the next probe or the close. */
    boolean requireReady(Runnable listener) {
        probeIfNeeded();
        if (hasRecentPeerTime()) {
            return true;
        }
        readyListeners.add(listener);
        return false;
    }

    /** {@code listener} receives each result, or null if the connection closes before the last. */
    void sendRequest(LongFunction<Message> createRequest, ByteBuf body, Consumer<@Nullable Response> listener) {
        long requestId = nextRequestId++;
        resultListeners.put(requestId, listener);
        unansweredSizes.put(requestId, body.readableBytes());
        unansweredBytes += body.readableBytes();
        ByteBuf message = connection.allocateMessage(ForwardingMessages.MAX_HEADER_SIZE + body.readableBytes());
        connection.sendAtCycleEnd(
                createRequest.apply(requestId).writeTo(message).writeBytes(body));
        tickTask.activate();
    }

    /**
     * Sends a request without a body. {@code listener} receives its response, possibly inline. That is null after the
     * close, or if the peer's protocol version is below {@code minVersion}.
     */
    void sendWhenReady(int minVersion, LongFunction<Message> createRequest, Consumer<@Nullable Response> listener) {
        if (closed || (protocolVersion != NOT_CONNECTED && protocolVersion < minVersion)) {
            listener.accept(null);
        } else if (requireReady(() -> sendWhenReady(minVersion, createRequest, listener))) {
            sendRequest(createRequest, Unpooled.EMPTY_BUFFER, listener);
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            connection.close();
            closeListener.run();
            List.copyOf(resultListeners.values()).forEach(listener -> listener.accept(null));
            resultListeners.clear();
            runReadyListeners();
        }
    }

    @Override
    public void onConnected() {
        protocolVersion = connection.getProtocolVersion();
        if (isUnsupported()) {
            close();
        } else {
            probeOpen = false;
            probeIfNeeded();
        }
    }

    @Override
    public void onMessage(ByteBuf message) {
        switch (ForwardingMessages.readMessage(message)) {
            case Probe probe -> {
                long nowMs = shard.getLoop().getClock().getMonotonicMs();
                peerTimeMs = probe.timeMs();

                peerTimeExpiryMs = nowMs + PROBE_INTERVAL_MS;
                probeOpen = false;
                runReadyListeners();
            }
            case Response result -> {
                Consumer<@Nullable Response> listener =
                        result instanceof Result position && position.status() == Status.APPENDED
                                ? resultListeners.get(result.requestId())
                                : resultListeners.remove(result.requestId());
                if (listener == null) {
                    throw new MalformedDataException(result + " belongs to no open request");
                }
                unansweredBytes -= Objects.requireNonNullElse(unansweredSizes.remove(result.requestId()), 0);
                listener.accept(result);
            }
            case Message other -> throw new MalformedDataException(other + " is not a response");
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        close();
    }

    private boolean hasRecentPeerTime() {
        return shard.getLoop().getClock().getMonotonicMs() < peerTimeExpiryMs;
    }

    private void probeIfNeeded() {
        if (!probeOpen && !hasRecentPeerTime()) {
            probeOpen = true;
            probeStartMs = shard.getTimeMs();
            connection.send(new Probe(0).writeTo(connection.allocateMessage(ForwardingMessages.MAX_HEADER_SIZE)));
            tickTask.activate();
        }
    }

    private void runReadyListeners() {
        List<Runnable> listeners = List.copyOf(readyListeners);
        readyListeners.clear();
        listeners.forEach(Runnable::run);
    }

    private boolean onTick() {
        if (probeOpen && shard.getTimeMs() - probeStartMs > PROBE_TIMEOUT_MS) {
            close();
        } else if (!resultListeners.isEmpty()) {
            probeIfNeeded();
        }
        return !closed && (probeOpen || !resultListeners.isEmpty());
    }
}
