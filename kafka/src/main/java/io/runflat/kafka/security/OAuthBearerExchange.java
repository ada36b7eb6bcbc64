package io.runflat.kafka.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.runflat.common.Clock;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.util.Arrays;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** RFC 7628, with a signed JWT as the token. SASL extensions are ignored. */
final class OAuthBearerExchange implements SaslExchange {
    /** Neither unsigned tokens nor shared secrets. */
    private static final Set<JWSAlgorithm> ALGORITHMS = Stream.concat(
                    JWSAlgorithm.Family.RSA.stream(),
                    Stream.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.ES512))
            .collect(Collectors.toUnmodifiableSet());

    private static final Pattern GS2_HEADER = Pattern.compile("[ny],(?:a=([^,]+))?,");
    private static final Pattern AUTH_FIELD = Pattern.compile("auth=(?i:bearer) +([\\w.-]+)=*");
    private static final String SEPARATOR = "\u0001";

    /** The Java client converts the lifetime of a session to nanoseconds. */
    private static final long MAX_LIFETIME_MS = Integer.MAX_VALUE;

    private static final long MAX_TIME_SECONDS = Long.MAX_VALUE / 2_000;

    private final OAuthConfig config;
    private final SigningKeys keys;
    private final Clock clock;
    private @Nullable CompletableFuture<Boolean> keyLoad;

    OAuthBearerExchange(OAuthConfig config, SigningKeys keys, Clock clock) {
        this.config = config;
        this.keys = keys;
        this.clock = clock;
    }

    @Override
    public String getFailureMessage() {
        return "Authentication failed: invalid token";
    }

    @Override
    public SaslStep evaluateToken(String token, Credentials credentials) {
        String[] fields = token.split(SEPARATOR, -1);
        Matcher header = GS2_HEADER.matcher(fields[0]);
        List<Matcher> authFields = Arrays.stream(fields)
                .map(AUTH_FIELD::matcher)
                .filter(Matcher::matches)
                .toList();
        if (!header.matches() || authFields.size() != 1 || !token.endsWith(SEPARATOR + SEPARATOR)) {
            return SaslStep.Failure.MALFORMED;
        }
        SignedJWT jwt;
        try {
            jwt = SignedJWT.parse(authFields.getFirst().group(1));
            var _ = jwt.getJWTClaimsSet();
        } catch (ParseException | RuntimeException _) {
            return new SaslStep.Failure("the token is not a signed JWT");
        }
        if (!ALGORITHMS.contains(jwt.getHeader().getAlgorithm())) {
            return new SaslStep.Failure("the token's algorithm is not RSA or ECDSA");
        }
        if (!hasTimesInRange(jwt.getPayload().toJSONObject())) {
            return new SaslStep.Failure("the token's claim exp or nbf is out of range");
        }
        long nowMs = clock.getWallClockMs();
        try {
            return createLogin(createProcessor(nowMs).process(jwt, null), header.group(1), nowMs);
        } catch (BadJWTException e) {
            // The signature is verified first, so the claims in this message are the issuer's.
            return new SaslStep.Failure(String.valueOf(e.getMessage()));
        } catch (BadJOSEException | JOSEException _) {
            return handleUnknownSignature();
        }
    }

    /** The verifier converts them to milliseconds, and adds the clock skew, without a check for overflow. */
    private static boolean hasTimesInRange(Map<String, Object> claims) {
        return Stream.of("exp", "nbf")
                .map(claims::get)
                .noneMatch(
                        value -> value instanceof Number seconds && Math.abs(seconds.doubleValue()) > MAX_TIME_SECONDS);
    }

    /** Clients do not retry a failed login, so a token is rejected only by keys that were loaded after its arrival. */
    private SaslStep handleUnknownSignature() {
        if (keyLoad == null) {
            keyLoad = keys.requestLoad();
            return new SaslStep.Deferral(keyLoad);
        }
        return keyLoad.getNow(false)
                ? new SaslStep.Failure("no key of sasl.oauthbearer.jwks.endpoint.url verifies the token's signature")
                : new SaslStep.Unavailability(
                        "the token's key is unknown, and sasl.oauthbearer.jwks.endpoint.url cannot be loaded now");
    }

    private SaslStep createLogin(JWTClaimsSet claims, @Nullable String authorizationId, long nowMs) {
        if (!(claims.getClaim(config.subjectClaim()) instanceof String user)
                || user.isBlank()
                || !StandardCharsets.UTF_8.newEncoder().canEncode(user)) {
            return new SaslStep.Failure("the token's claim " + config.subjectClaim() + " is not a user name");
        }
        if (authorizationId != null
                && !authorizationId.replace("=2C", ",").replace("=3D", "=").equals(user)) {
            return SaslStep.Failure.MALFORMED;
        }
        if (claims.getExpirationTime() == null) {
            return new SaslStep.Failure("the token has no claim exp");
        }
        long remainingMs = claims.getExpirationTime().toInstant().toEpochMilli() - nowMs;
        long lifetimeMs =
                remainingMs > 0 ? remainingMs : remainingMs + TimeUnit.SECONDS.toMillis(config.clockSkewSeconds());
        return new SaslStep.Success(new byte[0], user, null, Math.clamp(lifetimeMs, 1, MAX_LIFETIME_MS));
    }

    private DefaultJWTProcessor<SecurityContext> createProcessor(long nowMs) {
        // The verifier asks its sets whether they contain null.
        var verifier =
                new DefaultJWTClaimsVerifier<SecurityContext>(
                        new HashSet<>(config.audiences()),
                        new JWTClaimsSet.Builder().issuer(config.issuer()).build(),
                        null,
                        null) {
                    @Override
                    @SuppressWarnings("JavaUtilDate")
                    protected Date currentTime() {
                        return new Date(nowMs);
                    }
                };
        verifier.setMaxClockSkew(config.clockSkewSeconds());
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
        // As in Kafka, any type is accepted: issuers write JWT, at+jwt or none.
        processor.setJWSTypeVerifier((_, _) -> {});
        var selector =
                new JWSVerificationKeySelector<SecurityContext>(ALGORITHMS, new ImmutableJWKSet<>(keys.getKeys()));
        // The selector would require the header's thumbprint in the key, where it is optional.
        processor.setJWSKeySelector((header, context) -> selector.selectJWSKeys(
                new JWSHeader.Builder(header.getAlgorithm())
                        .keyID(header.getKeyID())
                        .build(),
                context));
        processor.setJWTClaimsSetVerifier(verifier);
        return processor;
    }
}
