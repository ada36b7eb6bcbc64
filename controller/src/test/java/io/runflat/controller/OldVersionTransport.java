package io.runflat.controller;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.metadata.ClusterVersion;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.Set;
import java.util.function.Function;

/** Reports cluster version 3 for the outbound connections to {@code oldEndpoints}. */
record OldVersionTransport(Transport delegate, Set<Endpoint> oldEndpoints) implements Transport {
    @Override
    public Connection connect(Endpoint endpoint, String serviceName, EventLoop loop, ConnectionListener listener) {
        Connection connection = delegate.connect(endpoint, serviceName, loop, listener);
        return oldEndpoints.contains(endpoint) ? new OldConnection(connection) : connection;
    }

    @Override
    public void registerService(String serviceName, EventLoop loop, Function<Connection, ConnectionListener> acceptor) {
        delegate.registerService(serviceName, loop, acceptor);
    }

    private record OldConnection(Connection delegate) implements Connection {
        @Override
        public ByteBuf allocateMessage(int expectedSize) {
            return delegate.allocateMessage(expectedSize);
        }

        @Override
        public void send(ByteBuf message) {
            delegate.send(message);
        }

        @Override
        public boolean isWritable() {
            return delegate.isWritable();
        }

        @Override
        public int getProtocolVersion() {
            return delegate.getProtocolVersion();
        }

        @Override
        public int getAcceptorClusterVersion() {
            return ClusterVersion.OLDEST_SUPPORTED;
        }

        @Override
        public void close() {
            delegate.close();
        }
    }
}
