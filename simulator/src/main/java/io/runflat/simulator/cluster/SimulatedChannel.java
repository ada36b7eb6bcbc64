package io.runflat.simulator.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelId;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DuplexChannel;
import io.runflat.common.EventLoop;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The broker's end of a client connection, as a Netty channel over the simulated network. Like a socket, it splits its
 * input, delivers none while auto-read is off, and reports its closure in a later task. Owned by {@code loop}.
 */
final class SimulatedChannel extends EmbeddedChannel implements DuplexChannel, ConnectionListener {
    private static final int SPLIT_ONE_IN = 8;

    /** Netty's own IDs are random, and the closing order of a channel group depends on their hash codes. */
    private record SequentialId(long value) implements ChannelId {
        @Override
        public String asShortText() {
            return Long.toString(value);
        }

        @Override
        public String asLongText() {
            return asShortText();
        }

        @Override
        public int compareTo(ChannelId other) {
            return Long.compare(value, ((SequentialId) other).value);
        }
    }

    private final Connection connection;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final ProduceTimeoutChecker timeoutChecker;
    private final Deque<byte[]> unreadFrames = new ArrayDeque<>();
    private final List<ByteBuf> unflushedBuffers = new ArrayList<>();
    private final Deque<ChannelPromise> pendingWrites = new ArrayDeque<>();
    private boolean peerClosed;
    private boolean outputShutdown;
    private boolean closing;

    SimulatedChannel(long id, Connection connection, EventLoop loop, List<EventLoop> allLoops, RandomGenerator random) {
        super(new SequentialId(id));
        this.connection = connection;
        this.loop = loop;
        this.random = random;
        this.timeoutChecker = new ProduceTimeoutChecker(allLoops, () -> !isOutputShutdown());
        pipeline().addLast(new OutboundHandler());
    }

    @Override
    public boolean isOpen() {
        return !closing && super.isOpen();
    }

    /** An empty message stands for the end of the stream. */
    @Override
    public ChannelFuture shutdownOutput(ChannelPromise promise) {
        outputShutdown = true;
        connection.send(connection.allocateMessage(0));
        return promise.setSuccess();
    }

    @Override
    public ChannelFuture shutdownOutput() {
        return shutdownOutput(newPromise());
    }

    @Override
    public boolean isOutputShutdown() {
        return outputShutdown || !isOpen();
    }

    @Override
    public boolean isInputShutdown() {
        return !isOpen();
    }

    @Override
    public boolean isShutdown() {
        return !isOpen();
    }

    @Override
    public ChannelFuture shutdownInput() {
        return close();
    }

    @Override
    public ChannelFuture shutdownInput(ChannelPromise promise) {
        return close(promise);
    }

    @Override
    public ChannelFuture shutdown() {
        return close();
    }

    @Override
    public ChannelFuture shutdown(ChannelPromise promise) {
        return close(promise);
    }

    @Override
    public void onMessage(ByteBuf message) {
        unreadFrames.add(ByteBufUtil.getBytes(message));
        readFrames();
    }

    @Override
    public void onWritable() {
        while (!pendingWrites.isEmpty() && unflushedBuffers.isEmpty() && connection.isWritable()) {
            pendingWrites.remove().trySuccess();
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        peerClosed = true;
        if (!pendingWrites.isEmpty()) {
            unreadFrames.clear();
        }
        readFrames();
    }

    /** A reset bypasses the pipeline's handlers. */
    @Override
    protected void doClose() throws Exception {
        if (!closing) {
            closeLater(this::closeFuture);
        }
        super.doClose();
    }

    private void closeLater(Supplier<ChannelFuture> lastStep) {
        closing = true;
        loop.execute(() -> {
            connection.close();
            releaseUnflushedBuffers();
            while (!pendingWrites.isEmpty()) {
                pendingWrites.remove().tryFailure(new ClosedChannelException());
            }
            var _ = lastStep.get();
            runPendingTasks();
            checkException();
        });
    }

    private void releaseUnflushedBuffers() {
        unflushedBuffers.forEach(ByteBuf::release);
        unflushedBuffers.clear();
    }

    private void readFrames() {
        while (isOpen() && config().isAutoRead() && !unreadFrames.isEmpty()) {
            byte[] frame = unreadFrames.remove();
            timeoutChecker.recordRequest(frame);
            int splitIndex = random.nextInt(SPLIT_ONE_IN) == 0 ? random.nextInt(frame.length) : 0;
            fireRead(frame, 0, splitIndex);
            fireRead(frame, splitIndex, frame.length - splitIndex);
        }
        if (peerClosed && unreadFrames.isEmpty() && isOpen()) {
            var _ = close();
        }
    }

    private void fireRead(byte[] bytes, int index, int length) {
        if (length > 0 && isOpen()) {
            pipeline().fireChannelRead(alloc().heapBuffer(length).writeBytes(bytes, index, length));
        }
    }

    private final class OutboundHandler extends ChannelOutboundHandlerAdapter {
        @Override
        public void read(ChannelHandlerContext context) {
            if (!unreadFrames.isEmpty()) {
                loop.execute(SimulatedChannel.this::readFrames);
            }
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            unflushedBuffers.add((ByteBuf) message);
            if (!promise.isVoid()) {
                pendingWrites.add(promise);
            }
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            if (closing || outputShutdown || unflushedBuffers.isEmpty()) {
                return;
            }
            ByteBuf message = connection.allocateMessage(
                    unflushedBuffers.stream().mapToInt(ByteBuf::readableBytes).sum());
            unflushedBuffers.forEach(
                    buffer -> message.writeBytes(buffer, buffer.readerIndex(), buffer.readableBytes()));
            releaseUnflushedBuffers();
            timeoutChecker.recordResponses(message);
            connection.send(message);
            onWritable();
        }

        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {
            closeLater(() -> context.close(promise));
        }
    }
}
