package io.runflat.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.runflat.common.Checks;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.Release;
import io.runflat.common.audit.AuditLog;
import io.runflat.common.audit.Caller;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ProtocolVersions;
import io.runflat.transport.Transport;
import io.runflat.transport.tls.InternalSecurity;
import io.runflat.transport.tls.TlsContext;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transport over TCP. Every loop given to it must be a {@link NettyEventLoop}; closing that loop closes its
 * connections. Inbound connections come from a {@link SocketListener} whose initializer calls {@link #acceptChannel}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive at a listener or close the channel.
public final class NettyTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(NettyTransport.class);

    private final String clusterId;
    private final ByteBufAllocator allocator;
    private final InternalSecurity security;
    private final ProtocolVersions versions;
    private final Map<String, Service> services = new ConcurrentHashMap<>();
    private final Map<Endpoint, CompletableFuture<InetSocketAddress>> pendingLookups = new ConcurrentHashMap<>();
    private final Map<Endpoint, String> reportedProblems = new ConcurrentHashMap<>();

    private record Service(NettyEventLoop loop, Function<Connection, ConnectionListener> acceptor) {}

    public NettyTransport(String clusterId, ByteBufAllocator allocator) {
        this(clusterId, allocator, InternalSecurity.PLAINTEXT);
    }

    public NettyTransport(String clusterId, ByteBufAllocator allocator, InternalSecurity security) {
        this(clusterId, allocator, security, ProtocolVersions.SUPPORTED);
    }

    NettyTransport(String clusterId, ByteBufAllocator allocator, InternalSecurity security, ProtocolVersions versions) {
        this.versions = versions;
        this.security = security;
        this.clusterId = clusterId;
        this.allocator = allocator;
    }

    @Override
    public Connection connect(Endpoint endpoint, String serviceName, EventLoop loop, ConnectionListener listener) {
        NettyEventLoop nettyLoop = (NettyEventLoop) loop;
        NettyConnection connection = new NettyConnection(nettyLoop, allocator);
        Connector connector =
                new Connector(nettyLoop, versions, connection, listener, problem -> reportProblem(endpoint, problem));
        Handshake handshake = new Handshake(versions, clusterId, serviceName);
        resolveEndpoint(endpoint)
                .thenAccept(address -> loop.execute(() -> connector.connect(
                        address, handshake, allocator, channel -> addTlsHandler(channel, endpoint, serviceName))));
        return connection;
    }

    @Override
    public void registerService(String serviceName, EventLoop loop, Function<Connection, ConnectionListener> acceptor) {
        Service previous = services.putIfAbsent(serviceName, new Service((NettyEventLoop) loop, acceptor));
        Checks.checkState(previous == null, "Service is already registered: serviceName=%s", serviceName);
    }

    /** Initializes a channel of a listener that serves only the internal protocol. */
    public void acceptChannel(Channel channel) {
        acceptChannel(channel, Channel::close);
    }

    /**
     * Initializes a channel of a listener that also serves another protocol.
     *
     * @param otherProtocolInitializer adds its handlers to an active channel whose first four bytes are not the
     *     internal protocol's. Those handlers receive all bytes.
     */
    public void acceptChannel(Channel channel, Consumer<Channel> otherProtocolInitializer) {
        channel.pipeline().addLast(new HandshakeDecoder(this::respondToHandshake, otherProtocolInitializer));
    }

    private void addTlsHandler(Channel channel, Endpoint endpoint, String serviceName) {
        TlsContext context = security.findContext().apply(serviceName);
        if (context != null) {
            SslHandler handler = context.createClientHandler(allocator, endpoint);
            // Closing must not wait for a paused peer to make space for the close_notify alert.
            handler.setCloseNotifyFlushTimeoutMillis(1);
            channel.pipeline().addLast(handler);
        }
    }

    /** A name lookup blocks, so it gets a thread. Concurrent attempts share it, which bounds the thread count. */
    private CompletableFuture<InetSocketAddress> resolveEndpoint(Endpoint endpoint) {
        String host = endpoint.host();
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            return CompletableFuture.completedFuture(new InetSocketAddress(host, endpoint.port()));
        }
        CompletableFuture<InetSocketAddress> lookup = pendingLookups.computeIfAbsent(
                endpoint,
                _ -> CompletableFuture.supplyAsync(
                        () -> new InetSocketAddress(host, endpoint.port()),
                        Thread.ofPlatform().daemon().name("resolver-" + host)::start));
        return lookup.whenComplete((_, _) -> pendingLookups.remove(endpoint, lookup));
    }

    /** Callers reconnect many times a second, so only a change of the problem is logged. */
    private void reportProblem(Endpoint endpoint, String problem) {
        if (!problem.equals(reportedProblems.put(endpoint, problem))) {
            LOG.warn("Cannot connect to {}: {}", endpoint, problem);
        }
    }

    private void respondToHandshake(Channel channel, Handshake handshake) {
        String rejection = security.findRejection().apply(channel);
        if (rejection != null) {
            AuditLog.recordRejectedPeer(
                    "InternalRpc",
                    security.findPrincipal().apply(channel),
                    channel.remoteAddress(),
                    "rejected by this node: " + rejection);
        }
        String mismatch = rejection != null ? rejection : findMismatch(handshake);
        Service service = services.get(handshake.serviceName());
        if (mismatch != null) {
            channel.writeAndFlush(Handshake.encodeRejection(allocator, mismatch))
                    .addListener(ChannelFutureListener.CLOSE);
        } else if (service == null) {
            // Normal while this node starts, so the peer gets no reason to log.
            channel.close();
        } else {
            // No bytes may be read between the two loops, where the pipeline has no handler for them.
            channel.config().setAutoRead(false);
            int version = versions.findHighestCommon(handshake.versions()).orElseThrow();
            channel.deregister().addListener(_ -> moveChannel(channel, service, version));
        }
    }

    private @Nullable String findMismatch(Handshake handshake) {
        if (versions.findHighestCommon(handshake.versions()).isEmpty()) {
            return "it supports internal protocol versions " + versions + ", and this node " + handshake.versions()
                    + "; upgrade the older node one release at a time";
        }
        return handshake.clusterId().equals(clusterId) ? null : "it has a different cluster.id, \"" + clusterId + '"';
    }

    private void moveChannel(Channel channel, Service service, int version) {
        service.loop().getNettyLoop().register(channel).addListener(result -> {
            if (result.isSuccess()) {
                service.loop().execute(() -> startService(channel, service, version));
            }
        });
    }

    private void startService(Channel channel, Service service, int version) {
        if (channel.isActive()) {
            NettyConnection connection = new NettyConnection(service.loop(), allocator);
            channel.pipeline().addLast(new FrameDecoder(Connection.MAX_MESSAGE_SIZE));
            channel.write(
                    Handshake.encodeAcceptance(allocator, version, Release.MAX_CLUSTER_VERSION), channel.voidPromise());
            connection.setAcceptorClusterVersion(Release.MAX_CLUSTER_VERSION);
            connection.setPeer(Caller.create(security.findPrincipal().apply(channel), channel.remoteAddress()));
            connection.attachChannel(channel, version);
            connection.setListener(service.acceptor().apply(connection));
            channel.config().setAutoRead(true);
        }
    }
}
