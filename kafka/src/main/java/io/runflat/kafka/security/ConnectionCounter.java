package io.runflat.kafka.security;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.runflat.common.AddressLimits;
import io.runflat.common.Clock;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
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

    private final SecurityConfig.Limits fileLimits;
    private final Clock clock;
    private final Map<InetAddress, Integer> countsByAddress = new HashMap<>();
    private int maxCount;
    private int maxCountPerAddress;
    private Map<InetAddress, Integer> addressLimits;
    private int totalCount;
    private long nextWarningMs = Long.MIN_VALUE;

    /** Starts with the limits of the broker's file. */
    public ConnectionCounter(SecurityConfig.Limits limits, Clock clock) {
        this.fileLimits = limits;
        this.maxCount = limits.maxConnectionCount();
        this.maxCountPerAddress = limits.maxConnectionCountPerAddress();
        this.addressLimits = limits.connectionCountOverrides();
        this.clock = clock;
    }

    /**
     * Applies the dynamic limits to new connections, and those of the file where there is none.
     *
     * @param maxSupportedCount the highest {@code max.connections} that the limit of open files covers
     */
    public synchronized void applyOverrides(BrokerOverrides overrides, int brokerId, int maxSupportedCount) {
        String total = overrides.findValue(brokerId, BrokerSetting.MAX_CONNECTIONS);
        String perAddress = overrides.findValue(brokerId, BrokerSetting.MAX_CONNECTIONS_PER_IP);
        String addresses = overrides.findValue(brokerId, BrokerSetting.MAX_CONNECTIONS_PER_IP_OVERRIDES);
        int requestedCount = total == null ? fileLimits.maxConnectionCount() : Integer.parseInt(total);
        if (requestedCount > maxSupportedCount) {
            LOG.warn(
                    "max.connections={} is lowered to {} by the limit of open files (ulimit -n)",
                    requestedCount,
                    maxSupportedCount);
        }
        maxCount = Math.min(requestedCount, maxSupportedCount);
        maxCountPerAddress =
                perAddress == null ? fileLimits.maxConnectionCountPerAddress() : Integer.parseInt(perAddress);
        addressLimits =
                addresses == null ? fileLimits.connectionCountOverrides() : AddressLimits.parseLimits(addresses);
    }

    /** Returns an initializer that closes a channel above a limit, and passes the others to {@code initializer}. */
    public Consumer<Channel> limitInitializer(Consumer<Channel> initializer) {
        return limitInitializer(initializer, /* isProtected= */ false);
    }

    /** On a listener that {@code isProtected}, the dynamic {@code max.connections} cannot lower that of the file. */
    public Consumer<Channel> limitInitializer(Consumer<Channel> initializer, boolean isProtected) {
        return channel -> {
            // The peer of a Unix domain socket is on this host.
            InetAddress address = channel.remoteAddress() instanceof InetSocketAddress peer
                    ? peer.getAddress()
                    : InetAddress.getLoopbackAddress();
            if (channel.remoteAddress() != null && tryAddConnection(address, isProtected)) {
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

    synchronized boolean tryAddConnection(InetAddress address, boolean isProtected) {
        int addressLimit = addressLimits.getOrDefault(address, maxCountPerAddress);
        int totalLimit = isProtected ? Math.max(maxCount, fileLimits.maxConnectionCount()) : maxCount;
        if (totalCount >= totalLimit) {
            logRejection(address, "max.connections", totalLimit);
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
