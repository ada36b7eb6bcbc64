package io.runflat.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.runflat.common.Endpoint;
import io.runflat.common.TokenBucket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listening socket that spreads its connections over event loops, round robin.
 *
 * <p>It accepts at a limited rate, so that setting up connections does not fill the loops' turns. The rest wait in the
 * kernel's backlog.
 */
public final class SocketListener implements AutoCloseable {
    /**
     * A higher rate lengthens the collector's pauses in a mass reconnect; see journal/decisions/scale-limits.md. It
     * does not grow with the loops, which share the heap and may share one thread.
     */
    private static final int DEFAULT_ACCEPTS_PER_MS = 2;

    private static final Logger LOG = LoggerFactory.getLogger(SocketListener.class);
    private static final long ACCEPT_BACKOFF_MS = 1_000;
    private static final long ACCEPT_BURST_MS = 4;

    private final Channel serverChannel;

    private SocketListener(Channel serverChannel) {
        this.serverChannel = serverChannel;
    }

    /**
     * Blocks until the socket is bound. An empty host means all interfaces.
     *
     * @param initializer adds the handlers of each accepted channel, on that channel's loop. A TLS handler goes first.
     */
    public static SocketListener bind(
            Endpoint endpoint,
            NettyEventLoop acceptorLoop,
            List<NettyEventLoop> connectionLoops,
            ByteBufAllocator allocator,
            Consumer<Channel> initializer)
            throws IOException {
        return bind(endpoint, acceptorLoop, connectionLoops, DEFAULT_ACCEPTS_PER_MS, allocator, initializer);
    }

    /** For an {@code initializer} that starts expensive work, such as a TLS handshake. */
    public static SocketListener bind(
            Endpoint endpoint,
            NettyEventLoop acceptorLoop,
            List<NettyEventLoop> connectionLoops,
            int acceptsPerMs,
            ByteBufAllocator allocator,
            Consumer<Channel> initializer)
            throws IOException {
        InetSocketAddress address = endpoint.host().isEmpty()
                ? new InetSocketAddress(endpoint.port())
                : new InetSocketAddress(endpoint.host(), endpoint.port());
        if (address.isUnresolved()) {
            throw new IOException("Cannot listen on " + endpoint + ": the host name does not resolve");
        }
        SocketFamily socketFamily = acceptorLoop.getSocketFamily();
        Channel channel = socketFamily.createServerChannel();
        channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        channel.pipeline().addLast(new Acceptor(acceptorLoop, connectionLoops, acceptsPerMs, allocator, initializer));
        acceptorLoop.getNettyLoop().register(channel).syncUninterruptibly();
        ChannelFuture result = channel.bind(socketFamily.mapAddress(address)).awaitUninterruptibly();
        if (!result.isSuccess()) {
            channel.close().awaitUninterruptibly();
            throw new IOException(
                    "Cannot listen on " + endpoint + ": " + result.cause().getMessage(), result.cause());
        }
        return new SocketListener(channel);
    }

    static void configureSocket(Channel channel, ByteBufAllocator allocator) {
        channel.config().setAllocator(allocator);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    }

    public int getPort() {
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    /** Stops accepting. Accepted connections stay open. */
    @Override
    public void close() {
        serverChannel.close().awaitUninterruptibly();
    }

    private static final class Acceptor extends ChannelInboundHandlerAdapter {
        private final NettyEventLoop acceptorLoop;
        private final List<NettyEventLoop> connectionLoops;
        private final ChannelInitializer<Channel> channelInitializer;
        private final TokenBucket accepts;
        private int nextLoopIndex;

        Acceptor(
                NettyEventLoop acceptorLoop,
                List<NettyEventLoop> connectionLoops,
                int acceptsPerMs,
                ByteBufAllocator allocator,
                Consumer<Channel> initializer) {
            this.acceptorLoop = acceptorLoop;
            this.connectionLoops = List.copyOf(connectionLoops);
            this.accepts = new TokenBucket(
                    1_000.0 * acceptsPerMs,
                    (double) ACCEPT_BURST_MS * acceptsPerMs,
                    acceptorLoop.getClock().getMonotonicNanos());
            this.channelInitializer = new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    configureSocket(channel, allocator);
                    initializer.accept(channel);
                }
            };
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // The listener handles a failure.
        public void channelRead(ChannelHandlerContext context, Object message) {
            Channel channel = (Channel) message;
            channel.pipeline().addLast(channelInitializer);
            NettyEventLoop loop = connectionLoops.get(nextLoopIndex);
            nextLoopIndex = (nextLoopIndex + 1) % connectionLoops.size();
            loop.getNettyLoop().register(channel).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            if (accepts.consumeTokens(1, acceptorLoop.getClock().getMonotonicNanos()) > 0) {
                pauseAccepting(context, ACCEPT_BURST_MS);
            }
        }

        private void pauseAccepting(ChannelHandlerContext context, long pauseMs) {
            ChannelConfig config = context.channel().config();
            if (config.isAutoRead()) {
                config.setAutoRead(false);
                acceptorLoop.scheduleMs(pauseMs, () -> config.setAutoRead(true));
            }
        }

        /** Accepting fails at the file descriptor limit, and the socket stays readable, so a retry would spin. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            LOG.warn(
                    "Cannot accept connections on {}; check the limit of open files (ulimit -n): {}",
                    context.channel().localAddress(),
                    error.toString());
            pauseAccepting(context, ACCEPT_BACKOFF_MS);
        }
    }
}
