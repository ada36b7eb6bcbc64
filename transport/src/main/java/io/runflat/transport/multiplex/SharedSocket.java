package io.runflat.transport.multiplex;

import static io.runflat.common.Checks.checkFormat;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.multiplex.Multiplexer.Service;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a socket that carries {@link MultiplexedConnection}s. The end that has connected opens them, and the
 * socket closes with the last one. Owned by its loop, except where a method says otherwise.
 *
 * <p>Each message ends with a connection ID (int32) and a type (int8), so a payload needs no copy.
 */
final class SharedSocket implements ConnectionListener {
    static final int TRAILER_SIZE = Integer.BYTES + Byte.BYTES;

    /** The payload is the service name. */
    static final byte OPEN = 0;

    static final byte ACCEPT = 1;
    static final byte DATA = 2;
    static final byte CLOSE = 3;

    /** A socket without input for so long may be half-open. */
    private static final long SILENCE_MS = 1_000;

    private static final long PROGRESS_INTERVAL_MS = 500;

    private final EventLoop loop;
    private final Function<String, @Nullable Service> findService;

    /** Makes later connections use another socket. */
    private final Consumer<SharedSocket> retireAction;

    private final Map<Integer, MultiplexedConnection> connections = new LinkedHashMap<>();
    private final AtomicInteger nextConnectionId = new AtomicInteger();
    private volatile @Nullable Connection socket;
    private volatile boolean writable = true;
    private @Nullable CloseCause closeCause;
    private long lastReceiveMs;
    private long lastProgressMs;

    private SharedSocket(
            EventLoop loop, Function<String, @Nullable Service> findService, Consumer<SharedSocket> retireAction) {
        this.loop = loop;
        this.findService = findService;
        this.retireAction = retireAction;
        this.lastReceiveMs = loop.getClock().getMonotonicMs();
        this.lastProgressMs = lastReceiveMs;
    }

    static SharedSocket accept(EventLoop loop, Connection socket, Function<String, @Nullable Service> findService) {
        SharedSocket accepted = new SharedSocket(loop, findService, _ -> {});
        accepted.socket = socket;
        return accepted;
    }

    /** Thread-safe. */
    static SharedSocket connect(
            EventLoop loop, Function<ConnectionListener, Connection> connector, Consumer<SharedSocket> retireAction) {
        SharedSocket outbound = new SharedSocket(loop, _ -> null, retireAction);
        outbound.socket = connector.apply(outbound);
        return outbound;
    }

    /** Thread-safe. */
    Connection openConnection(String serviceName, EventLoop connectionLoop, ConnectionListener listener) {
        int id = nextConnectionId.getAndIncrement();
        MultiplexedConnection connection = new MultiplexedConnection(this, id, connectionLoop, listener);
        loop.execute(() -> {
            if (closeCause != null) {
                connection.reportClose(closeCause);
            } else {
                connections.put(id, connection);
                byte[] name = serviceName.getBytes(UTF_8);
                writeMessage(allocateMessage(name.length).writeBytes(name), id, OPEN);
            }
        });
        return connection;
    }

    /** Thread-safe. */
    Connection getSocket() {
        return Objects.requireNonNull(socket);
    }

    /** Thread-safe. */
    boolean isWritable() {
        return writable;
    }

    /** Thread-safe. */
    ByteBuf allocateMessage(int expectedSize) {
        return getSocket().allocateMessage(expectedSize + TRAILER_SIZE);
    }

    /** Thread-safe. */
    void sendData(int connectionId, ByteBuf message, long intervalNanos) {
        loop.execute(new DataWrite(this, connectionId, message, intervalNanos));
    }

    /** Thread-safe. */
    void closeConnection(int connectionId) {
        loop.execute(() -> {
            if (connections.remove(connectionId) == null) {
                return;
            }
            if (loop.getClock().getMonotonicMs() - lastReceiveMs > SILENCE_MS) {
                // The owner may have timed out, and its next attempt must not wait for the other connections to do so.
                CodeProbes.recordHit("transport.silent_socket_retired");
                retireAction.accept(this);
            }
            // Not deferred, since the socket may close first.
            getSocket().send(allocateMessage(0).writeInt(connectionId).writeByte(CLOSE));
            closeIfUnused();
        });
    }

    private void writeMessage(ByteBuf payload, int connectionId, byte type) {
        writeMessage(payload, connectionId, type, 0);
    }

    private void writeMessage(ByteBuf payload, int connectionId, byte type, long intervalNanos) {
        getSocket().sendPaced(payload.writeInt(connectionId).writeByte(type), intervalNanos);
        if (!getSocket().isWritable()) {
            writable = false;
        }
    }

    @Override
    public void onMessage(ByteBuf message) {
        checkFormat(
                message.isReadable(TRAILER_SIZE),
                "Multiplexed message is too short: readableBytes=%s",
                message.readableBytes());
        onPartialMessage();
        int trailerIndex = message.writerIndex() - TRAILER_SIZE;
        int id = message.getInt(trailerIndex);
        byte type = message.getByte(trailerIndex + Integer.BYTES);
        message.writerIndex(trailerIndex);
        // Null if this end has closed it since the peer sent the message.
        MultiplexedConnection connection = connections.get(id);
        if (type == OPEN) {
            checkFormat(connection == null, "Multiplexed connection is already open: connectionId=%s", id);
            acceptConnection(id, message.toString(UTF_8));
        } else if (type < OPEN || type > CLOSE) {
            throw new MalformedDataException("Multiplexed message has an unknown type: type=" + type);
        } else if (connection != null && type == DATA) {
            connection.deliverMessage(message.retain());
        } else if (connection != null && type == ACCEPT) {
            connection.deliverEvent(ConnectionListener::onConnected);
        } else if (connection != null) {
            connections.remove(id);
            connection.reportClose(CloseCause.RESET);
            closeIfUnused();
        }
    }

    private void acceptConnection(int id, String serviceName) {
        Service service = findService.apply(serviceName);
        if (service == null) {
            writeMessage(allocateMessage(0), id, CLOSE);
            return;
        }
        MultiplexedConnection connection = new MultiplexedConnection(this, id, service.loop(), null);
        connections.put(id, connection);
        writeMessage(allocateMessage(0), id, ACCEPT);
        connection.startService(service.acceptor());
    }

    /** A connection's next message may wait behind those of the others, so any input counts as its progress. */
    @Override
    public void onPartialMessage() {
        lastReceiveMs = loop.getClock().getMonotonicMs();
        if (lastReceiveMs - lastProgressMs >= PROGRESS_INTERVAL_MS) {
            lastProgressMs = lastReceiveMs;
            connections.values().forEach(connection -> connection.deliverEvent(ConnectionListener::onPartialMessage));
        }
    }

    @Override
    public void onWritable() {
        writable = true;
        connections.values().forEach(connection -> connection.deliverEvent(ConnectionListener::onWritable));
    }

    private void closeIfUnused() {
        if (connections.isEmpty()) {
            getSocket().close();
            onClosed(CloseCause.RESET);
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        closeCause = cause;
        retireAction.accept(this);
        connections.values().forEach(connection -> connection.reportClose(cause));
        connections.clear();
    }

    private record DataWrite(SharedSocket socket, int connectionId, ByteBuf message, long intervalNanos)
            implements Runnable {
        @Override
        public void run() {
            socket.writeMessage(message, connectionId, DATA, intervalNanos);
        }
    }
}
