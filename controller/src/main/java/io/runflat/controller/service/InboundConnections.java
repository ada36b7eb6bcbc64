package io.runflat.controller.service;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The open connections of one service. Closes idle ones, since a host that lost power closes nothing. */
final class InboundConnections<L extends ConnectionListener> {
    private static final long IDLE_CHECK_INTERVAL_MS = 10_000;
    private static final int MAX_IDLE_CHECK_COUNT = 3;

    private final Map<Peer, L> listeners = new LinkedHashMap<>();
    private volatile @Nullable ScheduledTask idleCheck;
    private boolean closed;

    void start(Transport transport, String serviceName, EventLoop loop, Function<Connection, L> acceptor) {
        idleCheck = loop.schedulePeriodic(IDLE_CHECK_INTERVAL_MS, this::closeIdleConnections);
        transport.registerService(serviceName, loop, connection -> {
            Peer peer = new Peer(connection, acceptor.apply(connection));
            if (closed) {
                connection.close();
            } else {
                listeners.put(peer, peer.listener);
            }
            return peer;
        });
    }

    List<L> getListeners() {
        return List.copyOf(listeners.values());
    }

    void close() {
        closed = true;
        ScheduledTask task = idleCheck;
        if (task != null) {
            task.cancel();
        }
        listeners.keySet().forEach(peer -> peer.connection.close());
        listeners.clear();
    }

    private void closeIdleConnections() {
        for (Peer peer : List.copyOf(listeners.keySet())) {
            if (++peer.idleCheckCount > MAX_IDLE_CHECK_COUNT) {
                peer.connection.close();
                listeners.remove(peer);
            }
        }
    }

    private final class Peer implements ConnectionListener {
        private final Connection connection;
        private final L listener;
        private int idleCheckCount;

        Peer(Connection connection, L listener) {
            this.connection = connection;
            this.listener = listener;
        }

        @Override
        public void onMessage(ByteBuf message) {
            idleCheckCount = 0;
            listener.onMessage(message);
        }

        @Override
        public void onWritable() {
            listener.onWritable();
        }

        @Override
        public void onClosed(CloseCause cause) {
            listeners.remove(this);
            listener.onClosed(cause);
        }
    }
}
