package io.runflat.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.runflat.common.audit.AuditLog;
import io.runflat.transport.tls.TlsContext;
import io.runflat.transport.tls.TlsErrors;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the TLS handshake of accepted channels on their current loop, and then spreads them over the loops that
 * serve them. Signatures and certificate checks therefore never delay a loop that carries records.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, which is all that can be done.
public final class TlsAcceptor {
    private static final Logger LOG = LoggerFactory.getLogger(TlsAcceptor.class);

    private final TlsContext tlsContext;
    private final long handshakeTimeoutMs;
    private final List<NettyEventLoop> targetLoops;
    private final Consumer<Channel> initializer;
    private final AtomicInteger nextLoopIndex = new AtomicInteger();

    /** {@code initializer} appends the handlers of the application protocol, on the channel's final loop. */
    public TlsAcceptor(
            TlsContext tlsContext,
            long handshakeTimeoutMs,
            List<NettyEventLoop> targetLoops,
            Consumer<Channel> initializer) {
        this.tlsContext = tlsContext;
        this.handshakeTimeoutMs = handshakeTimeoutMs;
        this.targetLoops = List.copyOf(targetLoops);
        this.initializer = initializer;
    }

    /** The initializer for a {@link SocketListener}. */
    public void acceptChannel(Channel channel) {
        if (!SocketStatistics.isOutputAcknowledged(channel)) {
            // The client timed out in the backlog. Signing for such clients would make the following ones time out too.
            channel.close();
            return;
        }
        ReplaceableReceiveAllocator.installOn(channel.config());
        SslHandler handler = tlsContext.createServerHandler(channel.alloc());
        handler.setHandshakeTimeoutMillis(handshakeTimeoutMs);
        channel.pipeline().addLast(handler, new ChannelMover());
    }

    /** A handshake checks neither the certificate of a resumed session nor one that is itself in the trust store. */
    private static boolean hasExpiredCertificate(Channel channel) {
        try {
            SSLSession session =
                    channel.pipeline().get(SslHandler.class).engine().getSession();
            ((X509Certificate) session.getPeerCertificates()[0]).checkValidity();
            return false;
        } catch (SSLPeerUnverifiedException | CertificateNotYetValidException _) {
            return false;
        } catch (CertificateExpiredException _) {
            return true;
        }
    }

    private static void reportFailure(Channel channel, String reason) {
        LOG.info("The TLS handshake with {} failed: {}", channel.remoteAddress(), reason);
        AuditLog.recordRejectedPeer("TlsHandshake", null, channel.remoteAddress(), reason);
    }

    /** Holds the data that arrived with the end of the handshake until the channel is on its final loop. */
    private final class ChannelMover extends ChannelInboundHandlerAdapter {
        private final Queue<ByteBuf> earlyData = new ArrayDeque<>();

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!(event instanceof SslHandshakeCompletionEvent completion)) {
                return;
            }
            Channel channel = context.channel();
            if (completion.isSuccess() && hasExpiredCertificate(channel)) {
                reportFailure(channel, "its certificate has expired");
                context.close();
                return;
            }
            if (completion.isSuccess()) {
                channel.config().setAutoRead(false);
                NettyEventLoop loop =
                        targetLoops.get(Math.floorMod(nextLoopIndex.getAndIncrement(), targetLoops.size()));
                channel.deregister().addListener(_ -> {
                    // A closed channel must not move, because this loop is about to remove its handlers.
                    if (channel.isOpen()) {
                        loop.getNettyLoop().register(channel).addListener(_ -> startProtocol(context));
                    }
                });
                return;
            }
            String reason = TlsErrors.findDescription(completion.cause());
            if (reason != null) {
                reportFailure(channel, reason);
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            earlyData.add((ByteBuf) message);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            context.close();
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            earlyData.forEach(ByteBuf::release);
            earlyData.clear();
        }

        private void startProtocol(ChannelHandlerContext context) {
            Channel channel = context.channel();
            if (!channel.isActive()) {
                channel.close();
                return;
            }
            channel.config().setAutoRead(true);
            initializer.accept(channel);
            for (ByteBuf data = earlyData.poll(); data != null; data = earlyData.poll()) {
                context.fireChannelRead(data);
            }
            if (!context.isRemoved()) {
                context.pipeline().remove(this);
            }
        }
    }
}
