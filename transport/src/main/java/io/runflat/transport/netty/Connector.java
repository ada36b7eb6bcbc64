package io.runflat.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.runflat.common.ScheduledTask;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.ProtocolVersions;
import io.runflat.transport.tls.TlsErrors;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Establishes one outbound connection within {@link Handshake#TIMEOUT_MS}. Owned by the connection's event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive at a listener or at exceptionCaught.
final class Connector extends SimpleChannelInboundHandler<ByteBuf> {
    private final NettyEventLoop loop;
    private final ProtocolVersions versions;
    private final NettyConnection connection;
    private final ConnectionListener listener;
    private final Consumer<String> problemReporter;
    private final FrameDecoder decoder = new FrameDecoder(Handshake.MAX_SIZE);
    private final ScheduledTask timeout;
    private @Nullable Channel channel;

    /** {@code problemReporter} receives the failures that indicate a configuration error. */
    Connector(
            NettyEventLoop loop,
            ProtocolVersions versions,
            NettyConnection connection,
            ConnectionListener listener,
            Consumer<String> problemReporter) {
        this.loop = loop;
        this.versions = versions;
        this.connection = connection;
        this.listener = listener;
        this.problemReporter = problemReporter;
        timeout = loop.scheduleMs(Handshake.TIMEOUT_MS, () -> connection.failConnection(CloseCause.FAILED));
        connection.setListener(listener);
        connection.setCloseAction(this::cancelAttempt);
    }

    /** {@code tlsInitializer} adds the TLS handler, if any. */
    void connect(
            InetSocketAddress address,
            Handshake handshake,
            ByteBufAllocator allocator,
            Consumer<Channel> tlsInitializer) {
        if (connection.isClosed()) {
            return;
        }
        if (address.isUnresolved()) {
            failAttempt("the host name does not resolve", CloseCause.FAILED);
            return;
        }
        Channel newChannel;
        try {
            newChannel = loop.getSocketFamily().createChannel();
        } catch (ChannelException e) {
            failAttempt(e.toString(), CloseCause.FAILED);
            return;
        }
        channel = newChannel;
        SocketListener.configureSocket(newChannel, allocator);
        newChannel.config().setConnectTimeoutMillis(0);
        tlsInitializer.accept(newChannel);
        newChannel.pipeline().addLast(decoder, this);
        loop.getNettyLoop().register(newChannel);
        newChannel.connect(loop.getSocketFamily().mapAddress(address)).addListener(result -> {
            if (result.isSuccess()) {
                newChannel.writeAndFlush(handshake.encode(allocator), newChannel.voidPromise());
            } else {
                connection.failConnection(
                        result.cause() instanceof ConnectException ? CloseCause.REFUSED : CloseCause.FAILED);
            }
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf reply) {
        if (connection.isClosed()) {
            return;
        }
        int version = reply.readUnsignedShort();
        if (version == Handshake.REFUSED) {
            failAttempt(reply.toString(StandardCharsets.UTF_8), CloseCause.RESET);
            return;
        }
        if (!versions.contains(version)) {
            failAttempt("it chose internal protocol version " + version + ", expected " + versions, CloseCause.FAILED);
            return;
        }
        connection.setAcceptorClusterVersion(
                reply.isReadable() ? reply.readUnsignedShort() : Handshake.IMPLIED_CLUSTER_VERSION);
        timeout.cancel();
        decoder.setMaxPayloadSize(Connection.MAX_MESSAGE_SIZE);
        context.pipeline().remove(this);
        connection.attachChannel(context.channel(), version);
        try {
            listener.onConnected();
        } catch (Throwable error) {
            loop.reportFatalError(error);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent completion && !completion.isSuccess()) {
            exceptionCaught(context, completion.cause());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.failConnection(CloseCause.RESET);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        String problem = TlsErrors.findDescription(error);
        if (problem != null) {
            failAttempt("TLS failed: " + problem, CloseCause.FAILED);
        } else if (error instanceof IOException) {
            connection.failConnection(CloseCause.RESET);
        } else {
            failAttempt("it does not answer in Runflat's internal protocol", CloseCause.FAILED);
        }
    }

    private void failAttempt(String problem, CloseCause cause) {
        if (!connection.isClosed()) {
            problemReporter.accept(problem);
        }
        connection.failConnection(cause);
    }

    private void cancelAttempt() {
        timeout.cancel();
        if (channel != null) {
            channel.close();
        }
    }
}
