package io.runflat.server.config;

import static io.runflat.server.config.Role.BROKER;
import static io.runflat.server.config.ValueFormat.SECRET;
import static io.runflat.server.config.ValueFormat.createChoice;
import static io.runflat.server.config.ValueFormat.createIntRange;
import static java.lang.Integer.MAX_VALUE;

import io.runflat.common.AddressLimits;
import io.runflat.kafka.security.PrincipalMapper;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.ScramMechanism;
import java.net.InetAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The security part of {@link Settings}. */
final class SecuritySettings {
    static final String LISTENER_PREFIX = "listener.name.";

    static final String OAUTH_PREFIX = "sasl.oauthbearer.";

    private static final List<Setting<?>> SETTINGS = new ArrayList<>();
    private static final SecurityConfig.Limits LIMITS = SecurityConfig.Limits.DEFAULTS;
    private static final ValueFormat<String> STORE_TYPE = createChoice(List.of("PEM", "PKCS12", "JKS"), "");
    private static final ValueFormat<String> PROTOCOL_VERSION = createChoice(List.of("TLSv1.3", "TLSv1.2"), "");
    private static final ValueFormat<String> MECHANISM = createChoice(
            List.of(
                    ScramMechanism.SHA_256.getSaslName(),
                    ScramMechanism.SHA_512.getSaslName(),
                    SecurityConfig.PLAIN,
                    SecurityConfig.OAUTHBEARER),
            "other mechanisms are not supported");

    static {
        define("ssl.keystore.location", null, ValueFormat.PATH, null, "The node's private key and certificate chain.");
        define("ssl.keystore.type", null, STORE_TYPE, null, "Optional: the format is detected from the content.");
        define("ssl.keystore.password", null, SECRET, null, "The password of a PKCS12 or JKS key store.");
        define(
                "ssl.key.password",
                null,
                SECRET,
                null,
                "The password of the private key. Default: that of the key store.");
        define("ssl.keystore.key", null, SECRET, null, "The private key as PEM text, instead of a location.");
        define(
                "ssl.keystore.certificate.chain",
                null,
                SECRET,
                null,
                "The certificate chain as PEM text, instead of a location.");
        define(
                "ssl.truststore.location",
                null,
                ValueFormat.PATH,
                null,
                "The authorities that sign the certificates of nodes and clients.");
        define("ssl.truststore.type", null, STORE_TYPE, null, "Optional: the format is detected from the content.");
        define("ssl.truststore.password", null, SECRET, null, "The password of a PKCS12 or JKS trust store.");
        define(
                "ssl.truststore.certificates",
                null,
                SECRET,
                null,
                "The authorities as PEM text, instead of a location.");
        define(
                "ssl.enabled.protocols",
                null,
                ValueFormat.createList(PROTOCOL_VERSION.description(), PROTOCOL_VERSION.parser(), name -> name),
                "TLSv1.3,TLSv1.2",
                "The TLS versions.");
        define(
                "ssl.cipher.suites",
                null,
                ValueFormat.createList("IANA names", ValueFormat.TEXT.parser(), name -> name),
                null,
                "The cipher suites. BoringSSL applies this to TLS 1.2 only.");
    }

    static final Setting<String> ENDPOINT_IDENTIFICATION = define(
            "ssl.endpoint.identification.algorithm",
            null,
            createChoice(List.of("https"), ""),
            "https",
            "A node checks that a peer's certificate names the host that it connected to. An empty value disables this.");
    static final Setting<String> CLIENT_AUTH = define(
            "ssl.client.auth",
            null,
            createChoice(List.of("none", "requested", "required"), ""),
            "none",
            "Whether Kafka clients present a certificate. Nodes always do. An `SSL` inter-broker listener beside one that authenticates requires it, unless its own override says otherwise.");
    static final Setting<PrincipalMapper> PRINCIPAL_MAPPING_RULES = define(
            "ssl.principal.mapping.rules",
            null,
            new ValueFormat<>("a comma-separated list of RULE:pattern/replacement/ or DEFAULT", PrincipalMapper::new),
            "DEFAULT",
            "Maps a certificate's subject to a user name. `DEFAULT` is the whole subject.");
    static final Setting<Integer> RELOAD_INTERVAL_MS = define(
            "ssl.reload.interval.ms",
            null,
            createIntRange(100, MAX_VALUE),
            10_000,
            "How often the key stores and trust stores are checked for new content.");
    static final Setting<Set<String>> SUPER_USERS = define(
            "super.users",
            null,
            new ValueFormat<>("a semicolon-separated list of User:NAME", SecuritySettings::parsePrincipals),
            null,
            "The principals that ACLs do not restrict. Over TLS, only these may use internal RPC.");
    static final Setting<Integer> AUTHENTICATION_TIMEOUT_MS = define(
            "connection.authentication.timeout.ms",
            null,
            createIntRange(100, MAX_VALUE),
            LIMITS.authenticationTimeoutMs(),
            "The time that a new connection has for the TLS handshake, and again for SASL.");
    static final Setting<Long> MAX_REAUTH_MS = define(
            "connections.max.reauth.ms",
            BROKER,
            ValueFormat.createLongRange(0, MAX_VALUE),
            LIMITS.sessionLifetimeMs(),
            "A SASL client must authenticate again within this time, or its next request closes the connection. 0 is no limit.");
    static final Setting<List<String>> SASL_MECHANISMS = define(
            "sasl.enabled.mechanisms",
            BROKER,
            ValueFormat.createList(MECHANISM.description(), MECHANISM.parser(), name -> name),
            "SCRAM-SHA-256,SCRAM-SHA-512",
            "The mechanisms of SASL listeners. `PLAIN` needs `SASL_SSL`.");
    static final Setting<URI> JWKS_URL = define(
            OAUTH_PREFIX + "jwks.endpoint.url",
            BROKER,
            new ValueFormat<>("an https://, http:// or file:/// URL", SecuritySettings::parseKeysUrl),
            null,
            "The issuer's JWK set. Required for [`OAUTHBEARER`](../operations/security.md#oauth), like the next two.");
    static final Setting<String> EXPECTED_ISSUER =
            define(OAUTH_PREFIX + "expected.issuer", BROKER, ValueFormat.TEXT, null, "The value of a token's `iss`.");
    static final Setting<List<String>> EXPECTED_AUDIENCE = define(
            OAUTH_PREFIX + "expected.audience",
            BROKER,
            ValueFormat.createList("audiences", ValueFormat.TEXT.parser(), name -> name),
            null,
            "A token's `aud` must have one of these.");
    static final Setting<Integer> JWKS_REFRESH_MS = define(
            OAUTH_PREFIX + "jwks.endpoint.refresh.ms",
            BROKER,
            createIntRange(1_000, MAX_VALUE),
            3_600_000,
            "How often the keys are loaded.");
    static final Setting<Integer> CLOCK_SKEW_SECONDS = define(
            OAUTH_PREFIX + "clock.skew.seconds",
            BROKER,
            createIntRange(0, 86_400),
            30,
            "The tolerance for `exp` and `nbf`.");
    static final Setting<String> SUBJECT_CLAIM =
            define(OAUTH_PREFIX + "sub.claim.name", BROKER, ValueFormat.TEXT, "sub", "The claim with the user name.");
    static final Setting<String> BOOTSTRAP_USER = define(
            "sasl.bootstrap.user",
            BROKER,
            ValueFormat.TEXT,
            null,
            "A user who can log in with `sasl.bootstrap.password` until a credential is first stored for that name.");
    static final Setting<String> BOOTSTRAP_PASSWORD =
            define("sasl.bootstrap.password", BROKER, SECRET, null, "The password of `sasl.bootstrap.user`.");
    static final Setting<Boolean> BOOTSTRAP_ENABLE = define(
            "sasl.bootstrap.enable",
            BROKER,
            ValueFormat.BOOLEAN,
            null,
            "Whether `sasl.bootstrap.password` applies. Default: only in a cluster that 0.4.0 or a later release has formed, since earlier ones can forget a deleted user.");
    static final Setting<Integer> MAX_RECEIVE_SIZE = define(
            "sasl.server.max.receive.size",
            BROKER,
            createIntRange(1024, 1 << 20),
            LIMITS.maxUnauthenticatedRequestBytes(),
            "A larger request before authentication closes its connection.");
    static final Setting<Integer> FAILURE_DELAY_MS = define(
            "connection.failed.authentication.delay.ms",
            BROKER,
            createIntRange(0, 60_000),
            LIMITS.failureDelayMs(),
            "The delay of the answer to a failed SASL login.");
    static final Setting<String> AUTHORIZER = define(
            "authorizer.class.name",
            BROKER,
            createChoice(
                    List.of("org.apache.kafka.metadata.authorizer.StandardAuthorizer"),
                    "there are no authorizer plugins"),
            null,
            "Enables ACLs even if no listener authenticates.");
    static final Setting<Boolean> ALLOW_IF_NO_ACL = define(
            "allow.everyone.if.no.acl.found",
            BROKER,
            ValueFormat.BOOLEAN,
            false,
            "Whether every client may use a resource that has no ACL.");
    static final Setting<Integer> MAX_CONNECTIONS = define(
            "max.connections",
            BROKER,
            createIntRange(0, MAX_VALUE),
            null,
            "Further client connections are closed at once. Connections between nodes do not count. Default: three quarters of the limit of open files, and at most one per 128 KiB of memory and per 32 KiB of heap. It is lowered if the limit of open files cannot cover it.");
    static final Setting<Integer> MAX_CONNECTIONS_PER_IP = define(
            "max.connections.per.ip",
            BROKER,
            createIntRange(0, MAX_VALUE),
            LIMITS.maxConnectionCountPerAddress(),
            "The same limit for each client address.");
    static final Setting<Map<InetAddress, Integer>> CONNECTION_OVERRIDES = define(
            "max.connections.per.ip.overrides",
            BROKER,
            new ValueFormat<>(AddressLimits.FORMAT, AddressLimits::parseLimits),
            null,
            "Replaces `max.connections.per.ip` for these addresses.");

    private SecuritySettings() {}

    static List<Setting<?>> getAllSettings() {
        return Collections.unmodifiableList(SETTINGS);
    }

    /** Returns whether {@code listener.name.<listener>.<name>} overrides {@code setting} for one listener. */
    static boolean isPerListener(Setting<?> setting) {
        return setting.equals(SASL_MECHANISMS)
                || setting.name().startsWith(OAUTH_PREFIX)
                || (setting.name().startsWith("ssl.") && !setting.equals(RELOAD_INTERVAL_MS));
    }

    private static URI parseKeysUrl(String text) {
        URI url = URI.create(text);
        boolean isValid = switch (String.valueOf(url.getScheme())) {
            case "https", "http" -> url.getHost() != null && url.getUserInfo() == null;
            // With a host, the JDK would use FTP.
            case "file" -> url.getAuthority() == null && url.getPath() != null;
            default -> false;
        };
        if (!isValid) {
            throw new IllegalArgumentException();
        }
        return url;
    }

    private static Set<String> parsePrincipals(String text) {
        Set<String> principals =
                Arrays.stream(text.split(";")).map(String::strip).collect(Collectors.toSet());
        if (!principals.stream().allMatch(principal -> principal.matches(Acl.USER_PREFIX + "((?!, *User:).)+"))) {
            throw new IllegalArgumentException();
        }
        return principals;
    }

    private static <T> Setting<T> define(
            String name,
            @Nullable Role role,
            ValueFormat<T> format,
            @Nullable Object defaultValue,
            String documentation) {
        Setting<T> setting =
                new Setting<>(name, role, format, false, Objects.toString(defaultValue, null), documentation);
        SETTINGS.add(setting);
        return setting;
    }
}
