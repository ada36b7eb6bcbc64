package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.common.Clock;
import io.runflat.common.audit.AuditLog;
import io.runflat.kafka.api.Permissions;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ScramMechanism;
import java.net.SocketAddress;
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
 * methods are thread-safe, and follow the latest image. It keeps no part of an image, which an idle connection would
 * retain.
 */
public final class ClientSession {
    /** Bounds the time for which a connection is not read. The remaining delay applies after the next request. */
    private static final long MAX_THROTTLE_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** As in Kafka. It keeps heartbeats within their session timeouts. */
    private static final long MAX_REQUEST_THROTTLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long NOT_MUTED = Long.MIN_VALUE;

    private final ClientSecurity security;
    private final SecurityConfig.Listener listener;
    private final String host;
    private final @Nullable SocketAddress address;
    private final Clock clock;
    private final AtomicLong mutedUntilNanos = new AtomicLong(NOT_MUTED);
    private final MuteExemption muteExemption = new MuteExemption();

    private @Nullable SaslExchange exchange;
    private boolean usesRawTokens;
    private volatile @Nullable Login login;
    private volatile @Nullable SessionExpiry expiry;
    private volatile @Nullable String principal;
    /** The request quota of the last request's client ID. */
    private volatile ClientQuotas.@Nullable Limit requestLimit;

    private boolean hasProduced;
    private boolean hasFetched;
    private volatile boolean hasFetchedRecords;
    private volatile boolean fetchBypassedDeficit;
    private volatile boolean fetchWasRejected;

    /** Whether the next Produce request that is charged has waited for the deficit or for its reservation. */
    private boolean produceWasQueued;

    /**
     * Whether the first Produce request has waited for a deficit, and the connection has not yet served the mute after
     * it.
     */
    private boolean isInFirstPipeline;

    private @Nullable ProduceReservation reservation;

    /** When the deficit that the first Produce request found on its arrival is repaid. */
    private long firstProduceDueNanos = NOT_MUTED;

    ClientSession(
            ClientSecurity security,
            SecurityConfig.Listener listener,
            String host,
            @Nullable SocketAddress address,
            Clock clock) {
        this.security = security;
        this.listener = listener;
        this.host = host;
        this.address = address;
        this.clock = clock;
    }

    /** Audits a request that closes its connection, because this session is not or no longer authenticated. */
    public void recordRejectedRequest(String apiName, String reason) {
        AuditLog.recordRejectedPeer(apiName, findPrincipal(), address, reason);
    }

    public SecurityConfig.Limits getLimits() {
        return security.config().limits();
    }

    public boolean isAuthenticated() {
        return principal != null;
    }

    public List<String> getSaslMechanisms() {
        return listener.saslMechanisms();
    }

    public boolean hasExchange() {
        return exchange != null;
    }

    /** Returns whether {@link #getLifetimeMs} has passed since the last SASL login. */
    public boolean hasExpired() {
        SessionExpiry current = expiry;
        return current != null && current.hasExpired();
    }

    /**
     * Returns the lower of {@code connections.max.reauth.ms} and the last login's token lifetime, or 0 for no limit.
     */
    public long getLifetimeMs() {
        SessionExpiry current = expiry;
        return current == null ? 0 : current.getLifetimeMs();
    }

    /** Only during an exchange. */
    public String getFailureMessage() {
        return Objects.requireNonNull(exchange).getFailureMessage();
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
        if (mechanismName.equals(SecurityConfig.OAUTHBEARER)) {
            exchange = security.issuers().createExchange(Objects.requireNonNull(listener.oauth()), clock);
            return;
        }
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
        String newPrincipal = Acl.USER_PREFIX + success.user();
        if (principal != null && !principal.equals(newPrincipal)) {
            return new SaslStep.Failure("the connection of " + principal + " authenticated again as " + newPrincipal);
        }
        exchange = null;
        login = success.login();
        long maxLifetimeMs = getLimits().sessionLifetimeMs();
        long lifetimeMs = Math.min(success.lifetimeMs(), maxLifetimeMs > 0 ? maxLifetimeMs : Long.MAX_VALUE);
        expiry = lifetimeMs < Long.MAX_VALUE ? new SessionExpiry(lifetimeMs, success.lifetimeMs(), clock) : null;
        setPrincipal(newPrincipal);
        return success;
    }

    public Permissions getPermissions() {
        if (isRevoked()) {
            return Permissions.createRevoked(getPrincipal(), host);
        }
        AclSet acls = security.images().get().security().acls();
        SecurityConfig config = security.config();
        return !config.isAuthorizing(acls) || config.superUsers().contains(getPrincipal())
                ? Permissions.UNRESTRICTED
                : new Permissions(acls, getPrincipal(), host, config.allowIfNoAcl());
    }

    /**
     * Returns the response's {@code throttle_time_ms}, during which the connection is muted. A Produce request is
     * charged only on the connection's loop.
     */
    public int chargeQuota(QuotaKey.Type type, String clientId, int byteCount) {
        long throttleNanos = byteCount == 0 ? getRemainingMuteNanos() : muteForQuota(type, clientId, byteCount);
        return Math.max((int) TimeUnit.NANOSECONDS.toMillis(throttleNanos), getRequestThrottleMs());
    }

    /**
     * Selects the request quota for a request that is being dispatched. During its deficit, the connection is muted
     * after this request. Only on the connection's loop.
     */
    public void applyRequestQuota(String clientId) {
        Map<QuotaKey, Long> quotas = security.images().get().security().quotas();
        ClientQuotas.Limit limit = !quotas.isEmpty() && security.quotas().hasRequestQuota(quotas)
                ? findLimit(QuotaKey.Type.REQUEST_PERCENTAGE, clientId)
                : null;
        if (!Objects.equals(limit, requestLimit)) {
            requestLimit = limit;
        }
        if (limit != null) {
            long nowNanos = clock.getMonotonicNanos();
            long deficitNanos = security.quotas().getBucket(limit, nowNanos).chargeTime(0, nowNanos);
            muteConnection(
                    Math.min(deficitNanos, MAX_REQUEST_THROTTLE_NANOS), SessionExpiry.REQUEST_MUTE_BYTES, nowNanos);
        }
    }

    /** Charges a task that has run for this connection to its request quota, if it has one. */
    public void chargeRequestTime(long durationNanos) {
        ClientQuotas.Limit limit = requestLimit;
        if (limit != null) {
            long nowNanos = clock.getMonotonicNanos();
            security.quotas().getBucket(limit, nowNanos).chargeTime(durationNanos, nowNanos);
        }
    }

    /** Returns the {@code throttle_time_ms} of a response, or 0 without a request quota. */
    public int getRequestThrottleMs() {
        return requestLimit == null ? 0 : (int) Math.ceilDiv(getRemainingMuteNanos(), TimeUnit.MILLISECONDS.toNanos(1));
    }

    /**
     * Returns the quota's limit for the bytes of a Fetch response. One second of the rate keeps each mute short.
     *
     * <p>A connection's first Fetch follows no mute, so during a deficit it gets {@link QuotaBucket#admitFirstFetch}. A
     * consumer that times out in each mute sends no other. If the result is 0, the connection is muted until the
     * current deficit is repaid. Only on the connection's loop.
     */
    public long admitFetch(String clientId) {
        boolean isFirst = !hasFetched;
        hasFetched = true;
        ClientQuotas.Limit limit = findLimit(QuotaKey.Type.CONSUMER_BYTE_RATE, clientId);
        if (limit == null) {
            return Long.MAX_VALUE;
        }
        long nowNanos = clock.getMonotonicNanos();
        long deficitNanos = isFirst ? chargeBytes(limit, 0, nowNanos) : 0;
        if (deficitNanos == 0) {
            return limit.rate();
        }
        long maxBytes = security.quotas().getBucket(limit, nowNanos).admitFirstFetch(nowNanos);
        fetchBypassedDeficit = maxBytes > 0;
        if (maxBytes == 0) {
            fetchWasRejected = true;
            muteConnection(deficitNanos, 0, nowNanos);
        }
        return maxBytes;
    }

    /**
     * Returns whether the request is the connection's first Produce and must wait for the deficit at its arrival, and
     * then mutes the connection. The request calls this again after each mute. After half of its {@code timeoutMs} it
     * may pass the deficit; see {@link QuotaBucket#tryAdmitOverdueRequest}. Only on the connection's loop.
     */
    public boolean muteFirstProduce(String clientId, int byteCount, int timeoutMs) {
        ClientQuotas.Limit limit = hasProduced ? null : findLimit(QuotaKey.Type.PRODUCER_BYTE_RATE, clientId);
        long waitNanos = 0;
        if (limit != null) {
            long nowNanos = clock.getMonotonicNanos();
            if (firstProduceDueNanos == NOT_MUTED) {
                firstProduceDueNanos = nowNanos + chargeBytes(limit, 0, nowNanos);
                waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(timeoutMs / 2, 1));
            } else if (nowNanos < firstProduceDueNanos) {
                waitNanos = security.quotas().getBucket(limit, nowNanos).tryAdmitOverdueRequest(byteCount, nowNanos);
            }
            waitNanos = nowNanos < firstProduceDueNanos
                    ? Math.min(waitNanos, firstProduceDueNanos - nowNanos)
                    : security.quotas().getBucket(limit, nowNanos).getPipelineDeficitNanos(nowNanos);
            muteConnection(waitNanos, 0, nowNanos);
        }
        hasProduced = waitNanos <= 0;
        produceWasQueued |= !hasProduced;
        isInFirstPipeline |= !hasProduced;
        return !hasProduced;
    }

    /**
     * Like {@link #muteFirstProduce}, for a request whose client awaits no response. Those accumulate during a deficit
     * and must not all pass at its end, so each reserves its bytes. If {@code isClosed}, this applies to every request.
     */
    public boolean muteUntilReservationIsDue(String clientId, int byteCount, boolean isClosed) {
        ProduceReservation current = selectReservation(clientId);
        if (current != null && (isClosed || !hasProduced)) {
            long nowNanos = clock.getMonotonicNanos();
            current.reserveBytes(byteCount, nowNanos);
            long waitNanos = Math.min(current.getWaitNanos(nowNanos), MAX_THROTTLE_NANOS);
            if (waitNanos > 0) {
                muteConnection(waitNanos, 0, nowNanos);
                produceWasQueued = true;
                return true;
            }
        }
        hasProduced = true;
        return false;
    }

    /** Replaces the reservation if another quota now applies. Returns null if none does. */
    private @Nullable ProduceReservation selectReservation(String clientId) {
        ClientQuotas.Limit limit = findLimit(QuotaKey.Type.PRODUCER_BYTE_RATE, clientId);
        if (reservation == null || !reservation.getLimit().equals(limit)) {
            releaseReservation();
            reservation = limit == null ? null : new ProduceReservation(security.quotas(), limit);
        }
        return reservation;
    }

    /**
     * Reserves a closed connection's input in the quota of the last {@link #muteUntilReservationIsDue}. Only on its
     * loop.
     */
    public void reserveProduceBytes(long totalBytes) {
        if (reservation != null) {
            produceWasQueued = true;
            reservation.reserveBytes(totalBytes, clock.getMonotonicNanos());
        }
    }

    /** Refunds the reserved bytes of requests that were not dispatched. Only on the connection's loop. */
    public void releaseReservation() {
        if (reservation != null) {
            reservation.releaseBytes(clock.getMonotonicNanos());
        }
    }

    /** Returns the duration of the mute in nanoseconds. */
    private long muteForQuota(QuotaKey.Type type, String clientId, int byteCount) {
        ClientQuotas.Limit limit = findLimit(type, clientId);
        if (limit == null) {
            return 0;
        }
        long nowNanos = clock.getMonotonicNanos();
        long throttleNanos = type == QuotaKey.Type.PRODUCER_BYTE_RATE
                ? chargeProducedBytes(limit, byteCount, nowNanos)
                : chargeFetchedBytes(limit, byteCount, nowNanos);
        muteConnection(throttleNanos, byteCount, nowNanos);
        return throttleNanos;
    }

    private long chargeProducedBytes(ClientQuotas.Limit limit, int byteCount, long nowNanos) {
        QuotaBucket bucket = security.quotas().getBucket(limit, nowNanos);
        if (reservation == null || !reservation.tryConsumeBytes(byteCount)) {
            bucket.chargeBytes(byteCount, nowNanos);
        }
        if (isInFirstPipeline && !produceWasQueued) {
            isInFirstPipeline = getRemainingMuteNanos() > 0;
            if (isInFirstPipeline) {
                bucket.chargeBypassingProduce(byteCount, nowNanos);
            }
        }
        long throttleNanos = bucket.throttleProduce(byteCount, produceWasQueued || isInFirstPipeline, nowNanos);
        produceWasQueued = reservation != null && reservation.hasReservedBytes();
        return Math.min(
                produceWasQueued ? Objects.requireNonNull(reservation).getWaitNanos(nowNanos) : throttleNanos,
                MAX_THROTTLE_NANOS);
    }

    private long chargeFetchedBytes(ClientQuotas.Limit limit, int byteCount, long nowNanos) {
        if (!hasFetchedRecords) {
            hasFetchedRecords = true;
            QuotaBucket bucket = security.quotas().getBucket(limit, nowNanos);
            if (fetchBypassedDeficit) {
                bucket.chargeBypassingFetch(byteCount, nowNanos);
            } else {
                bucket.chargeFirstFetch(byteCount, fetchWasRejected, nowNanos);
            }
        }
        return chargeBytes(limit, byteCount, nowNanos);
    }

    private long chargeBytes(ClientQuotas.Limit limit, int byteCount, long nowNanos) {
        return Math.min(
                security.quotas().getBucket(limit, nowNanos).chargeBytes(byteCount, nowNanos), MAX_THROTTLE_NANOS);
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

    /** Returns null before authentication. */
    public @Nullable String findPrincipal() {
        return principal;
    }

    public String getPrincipal() {
        return Objects.requireNonNull(principal, "The client is not authenticated");
    }

    private ClientQuotas.@Nullable Limit findLimit(QuotaKey.Type type, String clientId) {
        Map<QuotaKey, Long> quotas = security.images().get().security().quotas();
        return quotas.isEmpty()
                ? null
                : ClientQuotas.findLimit(quotas, type, getPrincipal().substring(Acl.USER_PREFIX.length()), clientId);
    }
}
