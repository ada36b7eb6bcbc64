package io.runflat.controller.raft;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.Release;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ProtocolVersions;
import io.runflat.transport.Transport;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Silently drops all messages in both directions while it is isolated. */
final class IsolatableTransport implements Transport {
    private final Transport delegate;
    private volatile boolean isolated;
    private volatile IntPredicate dropsAppendsTo = _ -> false;

    IsolatableTransport(Transport delegate) {
        this.delegate = delegate;
    }

    void setIsolated(boolean isolated) {
        this.isolated = isolated;
    }

    /** Drops outbound APPEND_ENTRIES requests to the matching node IDs, which still get all other requests. */
    void setDropsAppendsTo(IntPredicate dropsAppendsTo) {
        this.dropsAppendsTo = dropsAppendsTo;
    }

    private boolean isDroppedAppend(ByteBuf message) {
        PeerProtocol.Request request = PeerProtocol.REQUEST_CODEC.decode(message.duplicate());
        return request.method() == PeerProtocol.Method.APPEND_ENTRIES && dropsAppendsTo.test(request.targetNodeId());
    }

    @Override
    public Connection connect(Endpoint endpoint, String serviceName, EventLoop loop, ConnectionListener listener) {
        return wrapConnection(
                delegate.connect(endpoint, serviceName, loop, wrapListener(listener)), this::isDroppedAppend);
    }

    @Override
    public void registerService(String serviceName, EventLoop loop, Function<Connection, ConnectionListener> acceptor) {
        delegate.registerService(
                serviceName, loop, connection -> wrapListener(acceptor.apply(wrapConnection(connection, _ -> false))));
    }

    private Connection wrapConnection(Connection connection, Predicate<ByteBuf> isDropped) {
        return new Connection() {
            @Override
            public ByteBuf allocateMessage(int expectedSize) {
                return connection.allocateMessage(expectedSize);
            }

            @Override
            public void send(ByteBuf message) {
                if (isolated || isDropped.test(message)) {
                    message.release();
                } else {
                    connection.send(message);
                }
            }

            @Override
            public int getProtocolVersion() {
                return ProtocolVersions.SUPPORTED.highest();
            }

            @Override
            public int getAcceptorClusterVersion() {
                return Release.MAX_CLUSTER_VERSION;
            }

            @Override
            public boolean isWritable() {
                return connection.isWritable();
            }

            @Override
            public void close() {
                connection.close();
            }
        };
    }

    private ConnectionListener wrapListener(ConnectionListener listener) {
        return new ConnectionListener() {
            @Override
            public void onMessage(ByteBuf message) {
                if (!isolated) {
                    listener.onMessage(message);
                }
            }

            @Override
            public void onClosed(CloseCause cause) {
                listener.onClosed(cause);
            }
        };
    }
}
