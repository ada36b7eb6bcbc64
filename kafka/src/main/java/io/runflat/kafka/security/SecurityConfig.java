package io.runflat.kafka.security;

import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.SecurityImage;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * @param listeners by name; a listener that is absent does not authenticate
 * @param authorizationEnabled whether access is denied by default even before the cluster has an ACL
 * @param allowIfNoAcl {@code allow.everyone.if.no.acl.found}
 */
public record SecurityConfig(
        Map<String, Listener> listeners,
        boolean authorizationEnabled,
        Set<String> superUsers,
        boolean allowIfNoAcl,
        @Nullable BootstrapUser bootstrapUser,
        Limits limits) {
    public static final String PLAIN = "PLAIN";
    public static final String OAUTHBEARER = "OAUTHBEARER";
    public static final SecurityConfig DISABLED =
            new SecurityConfig(Map.of(), false, Set.of(), false, null, Limits.DEFAULTS);

    /**
     * @param saslMechanisms empty if the listener does not use SASL
     * @param principalMapper null if a client's certificate is not its identity
     * @param oauth null unless the mechanisms include {@link #OAUTHBEARER}
     */
    public record Listener(
            List<String> saslMechanisms,
            @Nullable PrincipalMapper principalMapper,
            @Nullable OAuthConfig oauth) {
        static final Listener ANONYMOUS = new Listener(List.of(), null, null);

        public boolean isAuthenticating() {
            return !saslMechanisms.isEmpty() || principalMapper != null;
        }
    }

    /**
     * Can log in until a credential is first stored for {@code name}.
     *
     * @param isEnabled {@code sasl.bootstrap.enable}, or null if it is not set
     */
    public record BootstrapUser(
            String name, String password, @Nullable Boolean isEnabled) {
        /** Without the setting, the metadata must prove that no credential of this user was deleted. */
        boolean isAllowedBy(SecurityImage image) {
            return Objects.requireNonNullElse(isEnabled, !image.mayLackDeletedUsers())
                    && !image.deletedUsers().contains(name);
        }

        @Override
        public String toString() {
            return name;
        }
    }

    /**
     * @param maxUnauthenticatedRequestBytes {@code sasl.server.max.receive.size}
     * @param failureDelayMs {@code connection.failed.authentication.delay.ms}
     * @param sessionLifetimeMs {@code connections.max.reauth.ms}; 0 is unlimited
     */
    public record Limits(
            int maxConnectionCount,
            int maxConnectionCountPerAddress,
            Map<InetAddress, Integer> connectionCountOverrides,
            int maxUnauthenticatedRequestBytes,
            int authenticationTimeoutMs,
            int failureDelayMs,
            long sessionLifetimeMs) {
        public static final Limits DEFAULTS =
                new Limits(Integer.MAX_VALUE, Integer.MAX_VALUE, Map.of(), 16 * 1024, 10_000, 100, 0);
    }

    /**
     * ACLs exist only if some broker has authorization enabled, so a broker that lacks the settings enforces them too.
     */
    public boolean isAuthorizing(AclSet acls) {
        return authorizationEnabled || !acls.getAcls().isEmpty();
    }
}
