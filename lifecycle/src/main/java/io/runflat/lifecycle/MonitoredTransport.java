package io.runflat.lifecycle;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Passes the endpoint of each outbound connection to {@code attemptListener}, and that of each which is not established
 * to {@code failureListener}, on that connection's loop.
 */
record MonitoredTransport(Transport delegate, Consumer<Endpoint> attemptListener, Consumer<Endpoint> failureListener)
        implements Transport {
    /** A connection that its owner closes after a timeout of its own gets no callback, so the attempt has a timer. */
    private static final long CONNECT_TIMEOUT_MS = 4_000;

    @Override
    public Connection connect(Endpoint endpoint, String serviceName, EventLoop loop, ConnectionListener listener) {
        attemptListener.accept(endpoint);
        AttemptListener attempt = new AttemptListener(listener, () -> failureListener.accept(endpoint));
        loop.scheduleMs(CONNECT_TIMEOUT_MS, attempt::failIfPending);
        return delegate.connect(endpoint, serviceName, loop, attempt);
    }

    @Override
    public void registerService(String serviceName, EventLoop loop, Function<Connection, ConnectionListener> acceptor) {
        delegate.registerService(serviceName, loop, acceptor);
    }

    private static final class AttemptListener implements ConnectionListener {
        private final ConnectionListener delegate;
        private final Runnable onFailure;
        private boolean pending = true;

        AttemptListener(ConnectionListener delegate, Runnable onFailure) {
            this.delegate = delegate;
            this.onFailure = onFailure;
        }

        void failIfPending() {
            if (pending) {
                pending = false;
                onFailure.run();
            }
        }

        @Override
        public void onConnected() {
            pending = false;
            delegate.onConnected();
        }

        @Override
        public void onMessage(ByteBuf message) {
            delegate.onMessage(message);
        }

        @Override
        public void onPartialMessage() {
            delegate.onPartialMessage();
        }

        @Override
        public void onWritable() {
            delegate.onWritable();
        }

        @Override
        public void onClosed(CloseCause cause) {
            failIfPending();
            delegate.onClosed(cause);
        }
    }
}
