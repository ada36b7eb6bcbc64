package io.runflat.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.runflat.common.Checks;
import io.runflat.common.MalformedDataException;
import io.runflat.common.audit.Caller;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.tls.TlsErrors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of an internal connection. Owned by its event loop.
 *
 * <p>Netty reports write failures and writability inside a flush. Those events are deferred to a task, so that
 * {@link #send} never re-enters the listener.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Write failures arrive at exceptionCaught.
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);
    private static final WriteBufferWaterMark WATERMARKS = new WriteBufferWaterMark(2 << 20, 4 << 20);

    /** The kernel's largest packet, before any segmentation offload. More bytes save nothing by waiting. */
    private static final int MAX_PACED_BYTES = 64 * 1024;

    private final NettyEventLoop loop;
    private final ByteBufAllocator allocator;
    private final List<ByteBuf> queuedFrames = new ArrayList<>();
    private final Runnable flushTask = this::flushMessages;
    private final Runnable pacingTask = this::finishPacingInterval;
    private long queuedBytes;
    private long unflushedBytes;
    private long lastFlushNanos = Long.MIN_VALUE;
    private @Nullable ConnectionListener listener;
    /** Null until the handshake is complete. */
    private @Nullable Channel channel;

    private Runnable closeAction = () -> {};
    private @Nullable Caller peer;
    private int protocolVersion;
    private int acceptorClusterVersion;
    private boolean flushScheduled;
    private boolean pacingTimerScheduled;
    private boolean closed;

    NettyConnection(NettyEventLoop loop, ByteBufAllocator allocator) {
        this.loop = loop;
        this.allocator = allocator;
    }

    void setListener(ConnectionListener listener) {
        this.listener = listener;
    }

    /** Sets what releases the socket when this connection closes. */
    void setCloseAction(Runnable closeAction) {
        this.closeAction = closeAction;
    }

    boolean isClosed() {
        return closed;
    }

    /** Starts exchanging messages on {@code openChannel}, whose pipeline ends with a {@link FrameDecoder}. */
    void attachChannel(Channel openChannel, int negotiatedVersion) {
        protocolVersion = negotiatedVersion;
        channel = openChannel;
        closeAction = openChannel::close;
        openChannel.config().setWriteBufferWaterMark(WATERMARKS);
        openChannel.pipeline().addLast(this);
        if (!isQueueBelowLimit()) {
            scheduleWritableEvent();
        }
        queuedFrames.forEach(frame -> openChannel.write(frame, openChannel.voidPromise()));
        queuedFrames.clear();
        openChannel.flush();
    }

    /** Closes the connection and tells the listener, unless the owner calls {@link #close} first. */
    void failConnection(CloseCause cause) {
        if (!closed) {
            releaseResources();
            loop.execute(() -> {
                ConnectionListener lastListener = listener;
                listener = null;
                if (lastListener != null) {
                    lastListener.onClosed(cause);
                }
            });
        }
    }

    @Override
    public ByteBuf allocateMessage(int expectedSize) {
        return Frames.allocateMessage(allocator, expectedSize);
    }

    @Override
    public void send(ByteBuf message) {
        writeMessage(message);
        flushMessages();
    }

    @Override
    public void sendAtCycleEnd(ByteBuf message) {
        writeMessage(message);
        scheduleFlush();
    }

    @Override
    public void sendPaced(ByteBuf message, long intervalNanos) {
        writeMessage(message);
        long nowNanos = loop.getClock().getMonotonicNanos();
        if (nowNanos >= lastFlushNanos + intervalNanos || unflushedBytes >= MAX_PACED_BYTES) {
            scheduleFlush();
        } else if (!pacingTimerScheduled && !flushScheduled) {
            pacingTimerScheduled = true;
            loop.scheduleNanos(lastFlushNanos + intervalNanos - nowNanos, pacingTask);
        }
    }

    private void finishPacingInterval() {
        pacingTimerScheduled = false;
        if (unflushedBytes > 0) {
            scheduleFlush();
        }
    }

    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.executeAtCycleEnd(flushTask);
        }
    }

    private void flushMessages() {
        flushScheduled = false;
        unflushedBytes = 0;
        lastFlushNanos = loop.getClock().getMonotonicNanos();
        if (!closed && channel != null) {
            channel.flush();
        }
    }

    private void writeMessage(ByteBuf message) {
        if (closed) {
            message.release();
        } else if (message.readableBytes() > MAX_MESSAGE_SIZE) {
            LOG.error(
                    "Closing a connection: a message of {} bytes exceeds the limit of {} bytes",
                    message.readableBytes(),
                    MAX_MESSAGE_SIZE);
            message.release();
            failConnection(CloseCause.FAILED);
        } else if (channel != null) {
            unflushedBytes += Frames.HEADER_SIZE + message.readableBytes();
            channel.write(Frames.prependHeader(message), channel.voidPromise());
        } else {
            queuedBytes += message.readableBytes();
            queuedFrames.add(Frames.prependHeader(message));
        }
    }

    @Override
    public int getProtocolVersion() {
        Checks.checkState(channel != null, "The protocol version is unknown before the handshake");
        return protocolVersion;
    }

    @Override
    public int getAcceptorClusterVersion() {
        Checks.checkState(channel != null, "The cluster version is unknown before the handshake");
        return acceptorClusterVersion;
    }

    @Override
    public Caller getPeer() {
        return Objects.requireNonNull(peer, "Only an accepted connection has a peer");
    }

    void setPeer(Caller peer) {
        this.peer = peer;
    }

    void setAcceptorClusterVersion(int clusterVersion) {
        acceptorClusterVersion = clusterVersion;
    }

    @Override
    public boolean isWritable() {
        return !closed && (channel != null ? channel.isWritable() : isQueueBelowLimit());
    }

    @Override
    public void close() {
        listener = null;
        if (!closed) {
            releaseResources();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
        if (!closed) {
            try {
                Objects.requireNonNull(listener).onMessage(message);
            } catch (MalformedDataException e) {
                exceptionCaught(context, e);
            } catch (Throwable error) {
                loop.reportFatalError(error);
            }
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event != FrameDecoder.Event.PARTIAL_FRAME) {
            context.fireUserEventTriggered(event);
        } else if (!closed) {
            try {
                Objects.requireNonNull(listener).onPartialMessage();
            } catch (Throwable error) {
                loop.reportFatalError(error);
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (isWritable()) {
            scheduleWritableEvent();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failConnection(CloseCause.RESET);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof IOException || TlsErrors.findDescription(error) != null) {
            failConnection(CloseCause.RESET);
        } else if (error instanceof MalformedDataException) {
            LOG.warn("Closing the connection with {}: {}", context.channel().remoteAddress(), error.getMessage());
            failConnection(CloseCause.FAILED);
        } else {
            loop.reportFatalError(error);
        }
    }

    private boolean isQueueBelowLimit() {
        return queuedBytes <= WATERMARKS.high();
    }

    private void scheduleWritableEvent() {
        loop.execute(() -> {
            if (listener != null && isWritable()) {
                listener.onWritable();
            }
        });
    }

    private void releaseResources() {
        closed = true;
        queuedFrames.forEach(ByteBuf::release);
        queuedFrames.clear();
        closeAction.run();
    }
}
