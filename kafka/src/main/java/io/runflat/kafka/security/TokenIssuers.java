package io.runflat.kafka.security;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The signing keys of a broker's OAUTHBEARER listeners. Listeners with equal settings share them. Thread-safe. */
public final class TokenIssuers {
    private final Map<OAuthConfig, SigningKeys> keysByConfig = new HashMap<>();

    /** Starts loading the keys. {@code loopFactory} creates a loop that may block, with the given thread name. */
    public TokenIssuers(SecurityConfig config, Function<String, EventLoop> loopFactory) {
        for (SecurityConfig.Listener listener : config.listeners().values()) {
            OAuthConfig oauth = listener.oauth();
            if (oauth != null && !keysByConfig.containsKey(oauth)) {
                keysByConfig.put(oauth, new SigningKeys(oauth, loopFactory.apply("jwks-" + keysByConfig.size())));
            }
        }
    }

    SaslExchange createExchange(OAuthConfig config, Clock clock) {
        return new OAuthBearerExchange(config, Objects.requireNonNull(keysByConfig.get(config)), clock);
    }
}
