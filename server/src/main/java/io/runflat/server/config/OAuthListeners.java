package io.runflat.server.config;

import io.runflat.kafka.security.OAuthConfig;
import io.runflat.kafka.security.SigningKeys;
import java.io.IOException;
import java.net.URI;
import java.util.Set;
import java.util.function.Consumer;

/** Validates the settings of listeners that have the mechanism OAUTHBEARER. */
final class OAuthListeners {
    private static final String REQUIREMENT = "OAUTHBEARER accepts only signed tokens of one issuer for this cluster";

    private OAuthListeners() {}

    static OAuthConfig createConfig(SettingValues values, String listenerName) {
        return new OAuthConfig(
                values.requireListenerValue(listenerName, SecuritySettings.JWKS_URL, REQUIREMENT),
                values.getListenerValue(listenerName, SecuritySettings.JWKS_REFRESH_MS),
                values.requireListenerValue(listenerName, SecuritySettings.EXPECTED_ISSUER, REQUIREMENT),
                Set.copyOf(values.requireListenerValue(listenerName, SecuritySettings.EXPECTED_AUDIENCE, REQUIREMENT)),
                values.getListenerValue(listenerName, SecuritySettings.CLOCK_SKEW_SECONDS),
                values.getListenerValue(listenerName, SecuritySettings.SUBJECT_CLAIM));
    }

    /** Reads a file of keys, but contacts no issuer: its outage must not prevent a broker's start. */
    static void checkListener(
            String listenerName, OAuthConfig config, boolean exposesTokens, Consumer<String> warningHandler) {
        URI url = config.keysUrl();
        String urlName = SecuritySettings.JWKS_URL.name() + " for listener " + listenerName;
        if (url.getScheme().equals("file")) {
            try {
                if (SigningKeys.loadKeys(url).isEmpty()) {
                    throw new ConfigException("Invalid " + urlName + ": the file has no public key");
                }
            } catch (IOException e) {
                throw new ConfigException("Invalid " + urlName + ": " + e.getMessage(), e);
            }
        } else if (url.getScheme().equals("http") && !Listeners.isLoopbackHost(url.getHost())) {
            warningHandler.accept(
                    urlName + " does not use https: whoever can alter that traffic can log in as any user");
        }
        if (exposesTokens) {
            warningHandler.accept("listener " + listenerName
                    + " receives OAUTHBEARER tokens without TLS: whoever reads one can use it. Map it to SASL_SSL");
        }
    }
}
