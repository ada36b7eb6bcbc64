package io.runflat.kafka.security;

import java.net.URI;
import java.util.Set;

/**
 * The {@code sasl.oauthbearer.*} settings of one listener.
 *
 * @param keysUrl a {@code file}, {@code http} or {@code https} URL of a JWK set
 * @param audiences a token must name at least one of these
 * @param subjectClaim the claim that has the user name
 */
public record OAuthConfig(
        URI keysUrl,
        long refreshIntervalMs,
        String issuer,
        Set<String> audiences,
        int clockSkewSeconds,
        String subjectClaim) {}
