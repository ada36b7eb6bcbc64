package io.runflat.testkit.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.Checks;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.common.Release;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the packets that it has sent and that have not arrived yet. */
final class SimulatedConnection implements Connection {
    private static final long CONNECT_TIMEOUT_MS = 2_000;
    private static final int FRAME_HEADER_SIZE = 4;

    private static final int PARTS_PER_SECOND = 10;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private record Packet(long arrivalNanos, int sizeBytes, Runnable delivery) {}

    private final SimulatedNetwork network;
    private final SimulationScheduler scheduler;
    private final SimulatedTransport transport;
    private final Endpoint remoteEndpoint;
    private final EventLoop loop;
    private final Deque<Packet> packets = new ArrayDeque<>();
    private @Nullable ConnectionListener listener;
    private @Nullable SimulatedConnection peer;
    private boolean deliveryPending;
    private boolean established;
    private boolean closed;
    private boolean writable = true;
    private long unprocessedBytes;

    /** When a connection with a limited rate has transmitted all earlier messages. */
    private long transmissionEndNanos = Long.MIN_VALUE;

    SimulatedConnection(
            SimulatedNetwork network, SimulatedTransport transport, Endpoint remoteEndpoint, EventLoop loop) {
        this.network = network;
        this.scheduler = network.getScheduler();
        this.transport = transport;
        this.remoteEndpoint = remoteEndpoint;
        this.loop = loop;
    }

    @Override
    public ByteBuf allocateMessage(int expectedSize) {
        ByteBuf message = transport.getProcess().getAllocator().heapBuffer(FRAME_HEADER_SIZE + expectedSize);
        return message.setIndex(FRAME_HEADER_SIZE, FRAME_HEADER_SIZE);
    }

    @Override
    public void send(ByteBuf message) {
        checkOwningLoop();
        byte[] content = ByteBufUtil.getBytes(message);
        message.release();
        Checks.checkState(
                content.length <= MAX_MESSAGE_SIZE,
                "Message too large: sizeBytes=%s, maxBytes=%s",
                content.length,
                MAX_MESSAGE_SIZE);
        if (!closed) {
            unprocessedBytes += content.length;
            writable &= unprocessedBytes <= network.getWritabilityLimit();
            sendLeadingParts(content.length);
            sendPacket(content.length, () -> {
                if (peer != null) {
                    peer.receiveMessage(content, this);
                }
            });
        }
    }

    @Override
    public int getProtocolVersion() {
        return network.getProtocolVersion();
    }

    @Override
    public int getAcceptorClusterVersion() {
        return Release.MAX_CLUSTER_VERSION;
    }

    @Override
    public boolean isWritable() {
        return writable;
    }

    @Override
    public void close() {
        checkOwningLoop();
        if (!closed) {
            markClosed();
            dropUntransmittedPackets();
            sendReset();
        }
    }

    void startHandshake(String serviceName, ConnectionListener connectionListener) {
        listener = connectionListener;
        if (network.canConnect(transport.getEndpoint(), remoteEndpoint)) {
            sendPacket(() -> acceptAtPeer(serviceName));
        }
        loop.scheduleMs(CONNECT_TIMEOUT_MS, () -> {
            if (!established) {
                closeWithCallback(CloseCause.FAILED);
            }
        });
    }

    /** The process terminated. Without {@code notifyPeer}, the peer learns of it only by sending. */
    void abort(boolean notifyPeer) {
        markClosed();
        dropPacketSuffix();
        if (notifyPeer) {
            sendReset();
        }
    }

    void reset() {
        loop.execute(() -> {
            if (!closed) {
                dropPacketSuffix();
                closeWithCallback(CloseCause.RESET);
            }
        });
    }

    void deliverPackets() {
        for (Packet packet = packets.peek(); packet != null; packet = packets.peek()) {
            if (packet.arrivalNanos() > scheduler.getNowNanos()) {
                scheduler.scheduleNanos(packet.arrivalNanos() - scheduler.getNowNanos(), this::deliverPackets);
                return;
            }
            if (!network.canDeliver(transport.getEndpoint(), remoteEndpoint, packet.sizeBytes())) {
                network.addBlockedSender(this);
                return;
            }
            packets.remove().delivery().run();
        }
        deliveryPending = false;
    }

    private void sendLeadingParts(int messageBytes) {
        Integer bytesPerSecond = network.findConnectionRate(transport.getEndpoint());
        if (bytesPerSecond == null) {
            return;
        }
        int partBytes = Math.ceilDiv(bytesPerSecond, PARTS_PER_SECOND);
        transmissionEndNanos = Math.max(transmissionEndNanos, scheduler.getNowNanos());
        for (int remainingBytes = messageBytes; remainingBytes > 0; remainingBytes -= partBytes) {
            transmissionEndNanos += Math.min(remainingBytes, partBytes) * NANOS_PER_SECOND / bytesPerSecond;
            if (remainingBytes > partBytes) {
                sendPacket(partBytes, () -> {
                    if (peer != null) {
                        peer.receivePart();
                    }
                });
            }
        }
    }

    private void receivePart() {
        loop.execute(() -> {
            if (!closed) {
                getListener().onPartialMessage();
            }
        });
    }

    private void sendPacket(Runnable delivery) {
        sendPacket(0, delivery);
    }

    private void sendPacket(int sizeBytes, Runnable delivery) {
        long delayNanos = network.drawDelayNanos(transport.getEndpoint());
        packets.add(
                new Packet(Math.max(scheduler.getNowNanos(), transmissionEndNanos) + delayNanos, sizeBytes, delivery));
        if (!deliveryPending) {
            deliveryPending = true;
            scheduler.scheduleNanos(delayNanos, this::deliverPackets);
        }
    }

    private void sendReset() {
        sendPacket(() -> {
            if (peer != null) {
                peer.receiveClose(CloseCause.RESET);
            }
        });
    }

    /** Closing discards the outbound queue, which only a connection with a limited rate has. */
    private void dropUntransmittedPackets() {
        if (transmissionEndNanos > scheduler.getNowNanos()) {
            transmissionEndNanos = scheduler.getNowNanos();
            while (!packets.isEmpty() && packets.getLast().arrivalNanos() > transmissionEndNanos) {
                packets.removeLast();
            }
        }
    }

    private void dropPacketSuffix() {
        for (int count = network.getRandom().nextInt(packets.size() + 1); count > 0; count--) {
            packets.removeLast();
        }
    }

    private void acceptAtPeer(String serviceName) {
        if (closed && !network.isReachable(remoteEndpoint, transport.getEndpoint())) {
            return;
        }
        SimulatedTransport remote = network.refusesConnections(transport.getEndpoint(), remoteEndpoint)
                ? null
                : network.findRunningTransport(remoteEndpoint);
        SimulatedTransport.Service service = remote == null ? null : remote.findService(serviceName);
        if (remote == null || service == null) {
            CloseCause cause = remote == null ? CloseCause.REFUSED : CloseCause.RESET;
            scheduler.scheduleNanos(network.drawDelayNanos(), () -> {
                if (network.isReachable(remoteEndpoint, transport.getEndpoint())) {
                    receiveClose(cause);
                }
            });
            return;
        }
        SimulatedConnection accepted = remote.createConnection(transport.getEndpoint(), service.loop());
        accepted.peer = this;
        peer = accepted;
        service.loop().execute(() -> {
            accepted.sendPacket(() -> loop.execute(this::completeHandshake));
            accepted.listener = service.acceptor().apply(accepted);
        });
    }

    private void completeHandshake() {
        established = true;
        if (!closed) {
            getListener().onConnected();
        }
    }

    private void receiveMessage(byte[] content, SimulatedConnection sender) {
        if (closed) {
            sendReset();
            return;
        }
        loop.execute(() -> {
            sender.releaseWindow(content.length);
            if (!closed) {
                dispatchMessage(content);
            }
        });
    }

    private void dispatchMessage(byte[] content) {
        ByteBuf message = allocateMessage(content.length).writeBytes(content);
        try {
            getListener().onMessage(message);
        } catch (MalformedDataException _) {
            closeWithCallback(CloseCause.FAILED);
        } finally {
            message.release();
        }
    }

    private void releaseWindow(int byteCount) {
        unprocessedBytes -= byteCount;
        if (!writable && unprocessedBytes <= network.getWritabilityLimit() / 2) {
            loop.execute(() -> {
                if (!closed && !writable && unprocessedBytes <= network.getWritabilityLimit()) {
                    writable = true;
                    getListener().onWritable();
                }
            });
        }
    }

    private void receiveClose(CloseCause cause) {
        loop.execute(() -> closeWithCallback(cause));
    }

    private void closeWithCallback(CloseCause cause) {
        if (!closed) {
            close();
            getListener().onClosed(cause);
        }
    }

    private void markClosed() {
        closed = true;
        transport.removeConnection(this);
    }

    private ConnectionListener getListener() {
        return Objects.requireNonNull(listener);
    }

    /** Test code outside of any task may use a connection; a task of another loop may not. */
    private void checkOwningLoop() {
        SimulatedEventLoop current = SimulatedEventLoop.getCurrent();
        if (current != null && loop instanceof SimulatedEventLoop owner && !current.equals(owner)) {
            throw new IllegalStateException("Connection of loop " + owner + " is used on loop " + current);
        }
    }
}
