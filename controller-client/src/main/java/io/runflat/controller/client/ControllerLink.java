package io.runflat.controller.client;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.codec.MessageCodec;
import io.runflat.controller.protocol.ControllerServices;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.Transport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to one service of one controller that is reopened when it closes or falls silent. Time is counted in
 * ticks, so a pause of this process is not mistaken for the controller's silence.
 */
final class ControllerLink {
    static final long TICK_MS = 50;

    private static final long RECONNECT_DELAY_MS = 100;
    private static final long MIN_SILENCE_TIMEOUT_MS = 2_000;
    private static final long MAX_SILENCE_TIMEOUT_MS = 16_000;

    interface Listener {
        void onConnected();

        void onMessage(ByteBuf message);

        void onDisconnected();
    }

    private final Transport transport;
    private final EventLoop loop;
    private final Supplier<Endpoint> endpoint;
    private final String serviceName;
    private final Listener listener;
    private @Nullable Connection connection;
    private boolean connected;
    private long silenceMs;
    private long silenceTimeoutMs = MIN_SILENCE_TIMEOUT_MS;

    ControllerLink(
            Transport transport, EventLoop loop, Supplier<Endpoint> endpoint, String serviceName, Listener listener) {
        this.transport = transport;
        this.loop = loop;
        this.endpoint = endpoint;
        this.serviceName = serviceName;
        this.listener = listener;
    }

    void connect() {
        silenceMs = 0;
        connection = transport.connect(endpoint.get(), serviceName, loop, new ConnectionListener() {
            @Override
            public void onConnected() {
                connected = true;
                listener.onConnected();
            }

            @Override
            public void onMessage(ByteBuf message) {
                silenceMs = 0;
                silenceTimeoutMs = MIN_SILENCE_TIMEOUT_MS;
                listener.onMessage(message);
            }

            @Override
            public void onClosed(CloseCause cause) {
                disconnect();
            }
        });
    }

    void handleTick() {
        silenceMs += TICK_MS;
        if (connection == null) {
            if (silenceMs >= RECONNECT_DELAY_MS) {
                connect();
            }
        } else if (silenceMs >= (connected ? silenceTimeoutMs : MIN_SILENCE_TIMEOUT_MS)) {
            CodeProbes.recordHit("controller.link_timed_out");
            if (connected) {
                // The round trip of a very slow network must fit within the timeout after enough attempts.
                silenceTimeoutMs = Math.min(2 * silenceTimeoutMs, MAX_SILENCE_TIMEOUT_MS);
            }
            disconnect();
        }
    }

    boolean hasReceivedWithin(long durationMs) {
        return connected && silenceMs < durationMs;
    }

    boolean isWritable() {
        return connected && connection != null && connection.isWritable();
    }

    /** Drops the message while there is no connection. */
    <T> void sendMessage(MessageCodec<T> codec, T message) {
        if (connected && connection != null) {
            ControllerServices.sendMessage(connection, codec, message);
        }
    }

    /** A later tick reconnects. */
    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
            connected = false;
            silenceMs = 0;
            listener.onDisconnected();
        }
    }
}
