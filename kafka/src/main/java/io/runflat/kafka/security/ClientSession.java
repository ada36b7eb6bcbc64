package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.common.Clock;
import io.runflat.kafka.api.Permissions;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ScramMechanism;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The identity, permissions and quotas of one connection. Authentication belongs to the connection's loop. The other
 * methods are thread-safe, and follow the latest image. It keeps no part of an image, which an idle connection would retain.
 */
public final class ClientSession {
    /** Bounds the time for which a connection is not read. The remaining delay applies after the next request. */
    private static final long MAX_THROTTLE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final long NOT_MUTED = Long.MIN_VALUE;

    private final ClientSecurity security;
    private final List<String> saslMechanisms;
    private final String host;
    private final Clock clock;
    private final AtomicLong mutedUntilNanos = new AtomicLong(NOT_MUTED);

    private @Nullable SaslExchange exchange;
    private boolean usesRawTokens;
    private long loginTimeMs;
    private volatile @Nullable String principal;
    private boolean hasProduced;
    private boolean hasFetched;

    ClientSession(ClientSecurity security, List<String> saslMechanisms, String host, Clock clock) {
        this.security = security;
        this.saslMechanisms = saslMechanisms;
        this.host = host;
        this.clock = clock;
    }

    public SecurityConfig.Limits getLimits() {
        return security.config().limits();
    }

    public boolean isAuthenticated() {
        return principal != null;
    }

    public List<String> getSaslMechanisms() {
        return saslMechanisms;
    }

    public boolean hasExchange() {
        return exchange != null;
    }

    /** Returns whether {@code connections.max.reauth.ms} has passed since the last SASL login. */
    public boolean hasExpired() {
        long lifetimeMs = getLimits().sessionLifetimeMs();
        return lifetimeMs > 0 && !saslMechanisms.isEmpty() && clock.getMonotonicMs() - loginTimeMs > lifetimeMs;
    }

    /** After SaslHandshake version 0, tokens travel in frames without a Kafka header. */
    public boolean expectsRawToken() {
        return exchange != null && usesRawTokens;
    }

    /** {@code mechanismName} is one of {@link #getSaslMechanisms}. */
    public void startExchange(String mechanismName, boolean hasRawTokens) {
        usesRawTokens = hasRawTokens;
        exchange = Arrays.stream(ScramMechanism.values())
                .filter(mechanism -> mechanism.getSaslName().equals(mechanismName))
                .<SaslExchange>map(mechanism -> new ScramExchange(
                        mechanism,
                        () -> new UUID(
                                        security.nonceRandom().nextLong(),
                                        security.nonceRandom().nextLong())
                                .toString()))
                .findFirst()
                .orElseGet(PlainExchange::new);
    }

    /** Returns the slow part of an authentication step, for a worker. Its result goes to {@link #completeStep}. */
    public Supplier<SaslStep> prepareStep(byte[] token) {
        SaslExchange current = Objects.requireNonNull(exchange);
        if (token.length > getLimits().maxUnauthenticatedRequestBytes()) {
            return () -> new SaslStep.Failure("the token exceeds sasl.server.max.receive.size");
        }
        return () -> current.evaluateToken(
                new String(token, UTF_8),
                new Credentials(security.images().get(), security.config().bootstrapUser()));
    }

    public SaslStep completeStep(SaslStep step) {
        return step instanceof SaslStep.Success success ? completeLogin(success) : step;
    }

    /** Requests in flight were authorized for the first principal, so a connection never changes it. */
    private SaslStep completeLogin(SaslStep.Success success) {
        String newPrincipal = Acl.USER_PREFIX + success.user();
        if (principal != null && !principal.equals(newPrincipal)) {
            return new SaslStep.Failure("the connection of " + principal + " authenticated again as " + newPrincipal);
        }
        exchange = null;
        loginTimeMs = clock.getMonotonicMs();
        setPrincipal(newPrincipal);
        return success;
    }

    public Permissions getPermissions() {
        AclSet acls = security.images().get().security().acls();
        SecurityConfig config = security.config();
        return !config.isAuthorizing(acls) || config.superUsers().contains(getPrincipal())
                ? Permissions.UNRESTRICTED
                : new Permissions(acls, getPrincipal(), host, config.allowIfNoAcl());
    }

    /** Returns the bytes per second of this client's quota, or {@link Long#MAX_VALUE}. */
    public long getQuota(QuotaKey.Type type, String clientId) {
        ByteQuotas.Limit limit = findLimit(type, clientId);
        return limit == null ? Long.MAX_VALUE : limit.bytesPerSecond();
    }

    /** Returns the response's {@code throttle_time_ms}, during which the connection is muted. */
    public int chargeQuota(QuotaKey.Type type, String clientId, int byteCount) {
        return (int) TimeUnit.NANOSECONDS.toMillis(
                byteCount == 0 ? getRemainingMuteNanos() : muteForQuota(type, clientId, byteCount));
    }

    /**
     * Returns whether the request is the connection's first of {@code type} while its quota has a deficit, and then mutes the
     * connection until that is repaid. Later requests follow a mute for their predecessor, so a new connection gains
     * nothing. Waiting for a balance of zero instead would let the other connections starve it. Only on the connection's loop.
     */
    public boolean muteFirstRequest(QuotaKey.Type type, String clientId) {
        boolean isProduce = type == QuotaKey.Type.PRODUCER_BYTE_RATE;
        boolean isFirst = isProduce ? !hasProduced : !hasFetched;
        hasProduced |= isProduce;
        hasFetched |= !isProduce;
        return isFirst && muteOnDeficit(type, clientId);
    }

    /** Returns whether the quota has a deficit, and then mutes the connection until that is repaid. */
    public boolean muteOnDeficit(QuotaKey.Type type, String clientId) {
        return muteForQuota(type, clientId, 0) > 0;
    }

    /** Returns the duration of the mute in nanoseconds. */
    private long muteForQuota(QuotaKey.Type type, String clientId, int byteCount) {
        ByteQuotas.Limit limit = findLimit(type, clientId);
        if (limit == null) {
            return 0;
        }
        long nowNanos = clock.getMonotonicNanos();
        long throttleNanos = Math.min(security.quotas().chargeBytes(limit, byteCount, nowNanos), MAX_THROTTLE_NANOS);
        if (throttleNanos > 0) {
            mutedUntilNanos.accumulateAndGet(nowNanos + throttleNanos, Math::max);
        }
        return throttleNanos;
    }

    /** Returns how long the connection must still ignore requests. It reads the clock only after throttling. */
    public long getRemainingMuteNanos() {
        long untilNanos = mutedUntilNanos.get();
        if (untilNanos == NOT_MUTED) {
            return 0;
        }
        long remainingNanos = untilNanos - clock.getMonotonicNanos();
        if (remainingNanos <= 0) {
            mutedUntilNanos.compareAndSet(untilNanos, NOT_MUTED);
        }
        return Math.max(remainingNanos, 0);
    }

    void setPrincipal(String principal) {
        this.principal = principal;
    }

    private String getPrincipal() {
        return Objects.requireNonNull(principal, "The client is not authenticated");
    }

    private ByteQuotas.@Nullable Limit findLimit(QuotaKey.Type type, String clientId) {
        Map<QuotaKey, Long> quotas = security.images().get().security().quotas();
        return quotas.isEmpty()
                ? null
                : ByteQuotas.findLimit(quotas, type, getPrincipal().substring(Acl.USER_PREFIX.length()), clientId);
    }
}
