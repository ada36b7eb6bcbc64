package io.runflat.lifecycle;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.Transport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to one service of one controller that is reopened when it closes or falls unresponsive. Time is counted
 * in ticks, so a pause of this process is not mistaken for the controller's idle time.
 */
final class ControllerLink {
    static final long TICK_MS = 50;

    private static final long RECONNECT_DELAY_MS = 100;
    private static final long MIN_IDLE_TIMEOUT_MS = 2_000;
    private static final long MAX_IDLE_TIMEOUT_MS = 16_000;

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
    private long idleTimeMs;
    private long idleTimeoutMs = MIN_IDLE_TIMEOUT_MS;

    ControllerLink(
            Transport transport, EventLoop loop, Supplier<Endpoint> endpoint, String serviceName, Listener listener) {
        this.transport = transport;
        this.loop = loop;
        this.endpoint = endpoint;
        this.serviceName = serviceName;
        this.listener = listener;
    }

    void connect() {
        idleTimeMs = 0;
        connection = transport.connect(endpoint.get(), serviceName, loop, new ConnectionListener() {
            @Override
            public void onConnected() {
                connected = true;
                listener.onConnected();
            }

            @Override
            public void onMessage(ByteBuf message) {
                idleTimeMs = 0;
                idleTimeoutMs = MIN_IDLE_TIMEOUT_MS;
                listener.onMessage(message);
            }

            @Override
            public void onClosed(CloseCause cause) {
                disconnect();
            }
        });
    }

    void handleTick() {
        idleTimeMs += TICK_MS;
        if (connection == null) {
            if (idleTimeMs >= RECONNECT_DELAY_MS) {
                connect();
            }
        } else if (idleTimeMs >= (connected ? idleTimeoutMs : MIN_IDLE_TIMEOUT_MS)) {
            CodeProbes.recordHit("controller.link_timed_out");
            if (connected) {
                // The round trip of a very slow network must fit within the timeout after enough attempts.
                idleTimeoutMs = Math.min(2 * idleTimeoutMs, MAX_IDLE_TIMEOUT_MS);
            }
            disconnect();
        }
    }

    boolean hasReceivedWithin(long durationMs) {
        return connected && idleTimeMs < durationMs;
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
            idleTimeMs = 0;
            listener.onDisconnected();
        }
    }
}
