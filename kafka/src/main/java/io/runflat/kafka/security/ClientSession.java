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

    /** Has a version of its own, so that no permission that was checked against an image still counts. */
    private static final AclSet NO_ACLS = new AclSet(List.of());

    private final ClientSecurity security;
    private final List<String> saslMechanisms;
    private final String host;
    private final Clock clock;
    private final AtomicLong mutedUntilNanos = new AtomicLong(NOT_MUTED);
    private final MuteExemption muteExemption = new MuteExemption();

    private @Nullable SaslExchange exchange;
    private boolean usesRawTokens;
    private volatile @Nullable Login login;
    private volatile @Nullable SessionExpiry expiry;
    private volatile @Nullable String principal;
    private boolean hasProduced;
    private boolean hasFetched;

    /** When the deficit that the first Produce request found on its arrival is repaid. */
    private long firstProduceDueNanos = NOT_MUTED;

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
        SessionExpiry current = expiry;
        return current != null && current.hasExpired();
    }

    /** Returns whether the credential of the last SASL login was deleted. */
    public boolean isRevoked() {
        Login current = login;
        return current != null && current.isRevoked(security.images().get().security());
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
                new Credentials(security.images().get(), security.config().bootstrapUser(), security.parameterForms()));
    }

    public SaslStep completeStep(SaslStep step) {
        return step instanceof SaslStep.Success success ? completeLogin(success) : step;
    }

    /** Requests in flight were authorized for the first principal, so a connection never changes it. */
    private SaslStep completeLogin(SaslStep.Success success) {
        String newPrincipal = Acl.USER_PREFIX + success.getUser();
        if (principal != null && !principal.equals(newPrincipal)) {
            return new SaslStep.Failure("the connection of " + principal + " authenticated again as " + newPrincipal);
        }
        exchange = null;
        login = success.login();
        long lifetimeMs = getLimits().sessionLifetimeMs();
        expiry = lifetimeMs > 0 ? new SessionExpiry(lifetimeMs, clock) : null;
        setPrincipal(newPrincipal);
        return success;
    }

    public Permissions getPermissions() {
        if (isRevoked()) {
            return new Permissions(NO_ACLS, getPrincipal(), host, /* allowIfNoAcl= */ false);
        }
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
     * Returns whether the request is the connection's first Fetch while its quota has a deficit, and then mutes the
     * connection until that is repaid. Later requests follow a mute for their predecessor, so a new connection gains
     * nothing. Waiting for a balance of zero instead would let the other connections starve it. Only on the connection's loop.
     */
    public boolean muteFirstFetch(String clientId) {
        boolean isFirst = !hasFetched;
        hasFetched = true;
        return isFirst && muteOnDeficit(QuotaKey.Type.CONSUMER_BYTE_RATE, clientId);
    }

    /**
     * Like {@link #muteFirstFetch}, but the request waits without a response, and calls this again after each mute. After
     * half of its {@code timeoutMs} it may pass the deficit; see {@link ByteQuotas#tryAdmitOverdueRequest}.
     */
    public boolean muteFirstProduce(String clientId, int byteCount, int timeoutMs) {
        ByteQuotas.Limit limit = hasProduced ? null : findLimit(QuotaKey.Type.PRODUCER_BYTE_RATE, clientId);
        long waitNanos = 0;
        if (limit != null) {
            long nowNanos = clock.getMonotonicNanos();
            if (firstProduceDueNanos == NOT_MUTED) {
                firstProduceDueNanos = nowNanos + chargeBytes(limit, 0, nowNanos);
                waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(timeoutMs / 2, 1));
            } else if (nowNanos < firstProduceDueNanos) {
                waitNanos = security.quotas().tryAdmitOverdueRequest(limit, byteCount, nowNanos);
            }
            waitNanos = Math.min(waitNanos, firstProduceDueNanos - nowNanos);
            muteConnection(waitNanos, 0, nowNanos);
        }
        hasProduced = waitNanos <= 0;
        return !hasProduced;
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
        long throttleNanos = chargeBytes(limit, byteCount, nowNanos);
        muteConnection(throttleNanos, byteCount, nowNanos);
        return throttleNanos;
    }

    private long chargeBytes(ByteQuotas.Limit limit, int byteCount, long nowNanos) {
        return Math.min(security.quotas().chargeBytes(limit, byteCount, nowNanos), MAX_THROTTLE_NANOS);
    }

    private void muteConnection(long durationNanos, int chargedBytes, long nowNanos) {
        if (durationNanos > 0) {
            mutedUntilNanos.accumulateAndGet(nowNanos + durationNanos, Math::max);
            SessionExpiry current = expiry;
            if (current != null) {
                current.recordMute(durationNanos, chargedBytes);
            }
        }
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

    /** Only on the connection's loop. */
    public MuteExemption getMuteExemption() {
        return muteExemption;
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
