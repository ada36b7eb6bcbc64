package io.runflat.kafka.security;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.runflat.common.Clock;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Enforces {@code max.connections} and {@code max.connections.per.ip}. Thread-safe. */
public final class ConnectionCounter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionCounter.class);
    private static final long WARNING_INTERVAL_MS = 1_000;

    private static final AttributeKey<CompletableFuture<Void>> RELEASE =
            AttributeKey.valueOf(ConnectionCounter.class, "release");

    private final SecurityConfig.Limits limits;
    private final Clock clock;
    private final Map<InetAddress, Integer> countsByAddress = new HashMap<>();
    private int totalCount;
    private long nextWarningMs = Long.MIN_VALUE;

    public ConnectionCounter(SecurityConfig.Limits limits, Clock clock) {
        this.limits = limits;
        this.clock = clock;
    }

    /** Returns an initializer that closes a channel above a limit, and passes the others to {@code initializer}. */
    public Consumer<Channel> limitInitializer(Consumer<Channel> initializer) {
        return channel -> {
            // The peer of a Unix domain socket is on this host.
            InetAddress address = channel.remoteAddress() instanceof InetSocketAddress peer
                    ? peer.getAddress()
                    : InetAddress.getLoopbackAddress();
            if (channel.remoteAddress() != null && tryAddConnection(address)) {
                channel.attr(RELEASE).set(CompletableFuture.completedFuture(null));
                channel.closeFuture().addListener(_ -> {
                    var _ = channel.attr(RELEASE).get().thenRun(() -> removeConnection(address));
                });
                initializer.accept(channel);
            } else {
                var _ = channel.close();
            }
        };
    }

    /** Makes {@code channel} count after it has closed, until the caller completes the result. */
    public static CompletableFuture<Void> deferRelease(Channel channel) {
        CompletableFuture<Void> release = new CompletableFuture<>();
        channel.attr(RELEASE).set(release);
        return release;
    }

    synchronized boolean tryAddConnection(InetAddress address) {
        int addressLimit =
                limits.connectionCountOverrides().getOrDefault(address, limits.maxConnectionCountPerAddress());
        if (totalCount >= limits.maxConnectionCount()) {
            logRejection(address, "max.connections", limits.maxConnectionCount());
            return false;
        }
        if (countsByAddress.getOrDefault(address, 0) >= addressLimit) {
            logRejection(address, "max.connections.per.ip", addressLimit);
            return false;
        }
        totalCount++;
        countsByAddress.merge(address, 1, Integer::sum);
        return true;
    }

    synchronized void removeConnection(InetAddress address) {
        totalCount--;
        countsByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
    }

    private void logRejection(InetAddress address, String settingName, int limit) {
        long nowMs = clock.getMonotonicMs();
        if (nowMs >= nextWarningMs) {
            nextWarningMs = nowMs + WARNING_INTERVAL_MS;
            LOG.warn(
                    "Refusing connections from {}: {}={} is reached. Raise it, or find the client that leaks connections",
                    address.getHostAddress(),
                    settingName,
                    limit);
        }
    }
}
