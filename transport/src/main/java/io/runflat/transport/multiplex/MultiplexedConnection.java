package io.runflat.transport.multiplex;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection on a {@link SharedSocket}. Owned by its own loop; the package-private methods are
 * thread-safe.
 */
final class MultiplexedConnection implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(MultiplexedConnection.class);

    private final SharedSocket socket;
    private final int id;
    private final EventLoop loop;
    private @Nullable ConnectionListener listener;
    private boolean closed;

    /** @param listener null if {@link #startService} supplies it */
    MultiplexedConnection(SharedSocket socket, int id, EventLoop loop, @Nullable ConnectionListener listener) {
        this.socket = socket;
        this.id = id;
        this.loop = loop;
        this.listener = listener;
    }

    void startService(Function<Connection, ConnectionListener> acceptor) {
        loop.execute(() -> listener = acceptor.apply(this));
    }

    /** Takes ownership of {@code message}. */
    void deliverMessage(ByteBuf message) {
        loop.execute(new Delivery(message));
    }

    void deliverEvent(Consumer<ConnectionListener> event) {
        loop.execute(() -> {
            if (!closed && listener != null) {
                event.accept(listener);
            }
        });
    }

    void reportClose(CloseCause cause) {
        loop.execute(() -> closeWithCallback(cause));
    }

    private void closeWithCallback(CloseCause cause) {
        if (!closed && listener != null) {
            close();
            listener.onClosed(cause);
        }
    }

    @Override
    public ByteBuf allocateMessage(int expectedSize) {
        return socket.allocateMessage(expectedSize);
    }

    @Override
    public void send(ByteBuf message) {
        sendPaced(message, 0);
    }

    @Override
    public void sendPaced(ByteBuf message, long intervalNanos) {
        if (closed) {
            message.release();
        } else {
            socket.sendData(id, message, intervalNanos);
        }
    }

    @Override
    public boolean isWritable() {
        return !closed && socket.isWritable();
    }

    @Override
    public int getProtocolVersion() {
        return socket.getSocket().getProtocolVersion();
    }

    @Override
    public int getAcceptorClusterVersion() {
        return socket.getSocket().getAcceptorClusterVersion();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            socket.closeConnection(id);
        }
    }

    private final class Delivery implements Runnable {
        private final ByteBuf message;

        Delivery(ByteBuf message) {
            this.message = message;
        }

        @Override
        public void run() {
            try {
                if (!closed && listener != null) {
                    listener.onMessage(message);
                }
            } catch (MalformedDataException e) {
                LOG.warn("Closing a multiplexed connection: {}", e.getMessage());
                closeWithCallback(CloseCause.FAILED);
            } finally {
                message.release();
            }
        }
    }
}
