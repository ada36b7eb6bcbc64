package io.runflat.server.process;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.runflat.common.Endpoint;
import io.runflat.server.config.NodeSecurity;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.SocketListener;
import io.runflat.transport.netty.ThreadEventLoop;
import io.runflat.transport.netty.TlsAcceptor;
import io.runflat.transport.tls.TlsContext;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds a node's listeners, with TLS where it is configured. A node without TLS starts no thread here. */
final class ListenerBinder {
    private static final Logger LOG = LoggerFactory.getLogger(ListenerBinder.class);
    private static final int TLS_ACCEPTS_PER_MS = 1;

    private final NodeSecurity security;
    private final ByteBufAllocator allocator;
    private final List<NettyEventLoop> handshakeLoops;

    ListenerBinder(NodeSecurity security, ByteBufAllocator allocator) {
        this.security = security;
        this.allocator = allocator;
        boolean usesTls = !security.getTlsContexts().isEmpty();
        this.handshakeLoops = usesTls ? List.of(NettyEventLoop.start("tls-handshake")) : List.of();
        if (usesTls) {
            // Reading the files may block, so it has a thread that nothing waits for.
            ThreadEventLoop.start("tls-reload")
                    .schedulePeriodic(
                            security.getReloadIntervalMs(),
                            () -> security.getTlsContexts().forEach((name, context) -> context.reloadIfChanged(name)));
        }
    }

    /**
     * @param acceptorLoop unused with TLS
     * @param admission wraps all work for a new channel, including its TLS handshake
     * @param initializer runs on one of {@code connectionLoops}, after the handshake
     */
    void bindListener(
            String name,
            Endpoint endpoint,
            NettyEventLoop acceptorLoop,
            List<NettyEventLoop> connectionLoops,
            UnaryOperator<Consumer<Channel>> admission,
            Consumer<Channel> initializer)
            throws IOException {
        TlsContext context = security.getTlsContexts().get(name);
        if (context == null) {
            SocketListener.bind(endpoint, acceptorLoop, connectionLoops, allocator, admission.apply(initializer));
            return;
        }
        TlsAcceptor acceptor = new TlsAcceptor(context, security.getHandshakeTimeoutMs(), connectionLoops, initializer);
        // Accepting on the handshake loop keeps the queue in each listener's backlog, however slow a handshake is.
        SocketListener.bind(
                endpoint,
                handshakeLoops.getFirst(),
                handshakeLoops,
                TLS_ACCEPTS_PER_MS,
                allocator,
                admission.apply(acceptor::acceptChannel));
        LOG.info(
                "Listener {} uses TLS with the {} provider; its certificate expires at {}",
                name,
                TlsContext.getProvider(),
                context.getCertificate().getNotAfter().toInstant());
    }
}
