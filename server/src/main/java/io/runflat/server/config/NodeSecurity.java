package io.runflat.server.config;

import static io.runflat.kafka.security.ClientSecurity.ANONYMOUS;

import io.netty.handler.ssl.ClientAuth;
import io.runflat.common.Endpoint;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.kafka.security.PrincipalMapper;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.transport.tls.InternalSecurity;
import io.runflat.transport.tls.TlsContext;
import io.runflat.transport.tls.TlsSettings;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A node's validated security settings, with its keys and certificates loaded.
 *
 * <p>A broker connects to its peers with the settings of the inter-broker listener, and to the controllers with those
 * of the first name in {@code controller.listener.names}. A controller uses the settings of its listener for all
 * connections. No other listener accepts internal RPC.
 */
public final class NodeSecurity {

    private final SettingValues values;
    private final Listeners listeners;
    private final String controllerListenerName;
    private final SortedMap<String, TlsContext> tlsContexts = new TreeMap<>();
    private final SecurityConfig clientConfig;

    /** Blocks on the disk. */
    NodeSecurity(
            SettingValues values,
            Listeners listeners,
            Role role,
            ConnectionBudget budget,
            Consumer<String> warningHandler) {
        this.values = values;
        this.listeners = listeners;
        this.controllerListenerName = role == Role.CONTROLLER
                ? listeners.internalName()
                : values.getValue(Settings.CONTROLLER_LISTENER_NAMES).getFirst();
        checkOverrideNames();
        checkInternalProtocols();
        this.clientConfig = role == Role.BROKER
                ? createClientConfig(limitConnectionCount(budget, warningHandler))
                : SecurityConfig.DISABLED;
        Stream.concat(listeners.bound().keySet().stream(), Stream.of(controllerListenerName))
                .filter(name -> getProtocol(name).usesTls())
                .forEach(name -> tlsContexts.computeIfAbsent(name, this::loadTlsContext));
        if (tlsContexts.containsKey(listeners.internalName())) {
            checkOwnPrincipal();
        }
        clientConfig.listeners().forEach((name, policy) -> {
            if (policy.oauth() != null) {
                boolean exposesTokens = !getProtocol(name).usesTls()
                        && !Listeners.isLoopbackHost(
                                Objects.requireNonNull(listeners.bound().get(name))
                                        .host());
                OAuthListeners.checkListener(name, policy.oauth(), exposesTokens, warningHandler);
            }
        });
        reportExposure(role, warningHandler);
    }

    public SecurityConfig getClientConfig() {
        return clientConfig;
    }

    /** By listener name. A broker also has one for its connections to the controllers. */
    public SortedMap<String, TlsContext> getTlsContexts() {
        return Collections.unmodifiableSortedMap(tlsContexts);
    }

    public int getReloadIntervalMs() {
        return values.getValue(SecuritySettings.RELOAD_INTERVAL_MS);
    }

    public int getHandshakeTimeoutMs() {
        return values.getValue(SecuritySettings.AUTHENTICATION_TIMEOUT_MS);
    }

    public InternalSecurity createInternalSecurity() {
        if (!tlsContexts.containsKey(listeners.internalName())) {
            return InternalSecurity.PLAINTEXT;
        }
        return InternalSecurity.createMutualTls(
                serviceName -> tlsContexts.get(
                        ControllerServices.isServedByControllers(serviceName)
                                ? controllerListenerName
                                : listeners.internalName()),
                getPrincipalMapper(listeners.internalName())::findPrincipal,
                getSuperUsers());
    }

    private SecurityProtocol getProtocol(String listenerName) {
        return Listeners.resolveProtocol(values, listenerName);
    }

    private PrincipalMapper getPrincipalMapper(String listenerName) {
        return values.getListenerValue(listenerName, SecuritySettings.PRINCIPAL_MAPPING_RULES);
    }

    private Set<String> getSuperUsers() {
        return values.findValue(SecuritySettings.SUPER_USERS).orElse(Set.of());
    }

    /** As in Kafka, a SASL listener asks for a certificate only if its own override says so. */
    private ClientAuth getClientAuth(String listenerName) {
        Setting<String> setting = SecuritySettings.CLIENT_AUTH;
        if (values.findOverrideText(listenerName, setting.name()).isEmpty()) {
            if (getProtocol(listenerName).usesSasl()) {
                return ClientAuth.NONE;
            }
            if (listenerName.equals(listeners.internalName()) && restrictsClients()) {
                return ClientAuth.REQUIRE;
            }
        }
        return switch (values.getListenerValue(listenerName, setting)) {
            case "required" -> ClientAuth.REQUIRE;
            case "requested" -> ClientAuth.OPTIONAL;
            default -> ClientAuth.NONE;
        };
    }

    /** If so, the inter-broker listener must not admit anonymous clients. */
    private boolean restrictsClients() {
        return values.findValue(SecuritySettings.AUTHORIZER).isPresent()
                || listeners.bound().keySet().stream()
                        .filter(name -> !name.equals(listeners.internalName()))
                        .anyMatch(name -> createListenerPolicy(name).isAuthenticating());
    }

    /** A misspelled listener name would silently drop a protection. */
    private void checkOverrideNames() {
        SortedSet<String> knownNames = new TreeSet<>(listeners.bound().keySet());
        knownNames.addAll(values.getValue(Settings.CONTROLLER_LISTENER_NAMES));
        values.findValue(Settings.LISTENER_SECURITY_PROTOCOL_MAP)
                .ifPresent(entries -> knownNames.addAll(Listeners.toMap(entries).keySet()));
        for (String name : values.getOverriddenListenerNames()) {
            if (!knownNames.contains(name)) {
                throw new ConfigException("Invalid prefix " + SecuritySettings.LISTENER_PREFIX
                        + name.toLowerCase(Locale.ROOT) + ": expected one of the listeners " + knownNames);
            }
        }
    }

    /** A controller probes brokers with its own listener's settings, so both internal listeners must agree on TLS. */
    private void checkInternalProtocols() {
        SecurityProtocol internal = getProtocol(listeners.internalName());
        SecurityProtocol controller = getProtocol(controllerListenerName);
        if (internal == SecurityProtocol.SASL_PLAINTEXT || controller == SecurityProtocol.SASL_PLAINTEXT) {
            throw values.createConflict(
                    Settings.LISTENER_SECURITY_PROTOCOL_MAP,
                    "nodes authenticate with certificates, so an inter-broker or controller listener cannot use SASL_PLAINTEXT");
        }
        if (internal.usesTls() != controller.usesTls()) {
            throw values.createConflict(
                    Settings.LISTENER_SECURITY_PROTOCOL_MAP,
                    "the inter-broker listener " + listeners.internalName() + " uses " + internal
                            + " and the controller listener " + controllerListenerName + " uses " + controller
                            + "; expected TLS on both or on neither");
        }
    }

    private int limitConnectionCount(ConnectionBudget budget, Consumer<String> warningHandler) {
        int configuredCount = values.getValue(SecuritySettings.MAX_CONNECTIONS);
        if (configuredCount > budget.getMaxClientCount()) {
            warningHandler.accept("max.connections=" + configuredCount + " is lowered to " + budget.getMaxClientCount()
                    + ", because this process may open only " + budget.machine().maxOpenFileCount()
                    + " files (ulimit -n)");
        }
        return Math.min(configuredCount, budget.getMaxClientCount());
    }

    private SecurityConfig createClientConfig(int maxConnectionCount) {
        Map<String, SecurityConfig.Listener> policies = new TreeMap<>();
        listeners.bound().keySet().forEach(name -> policies.put(name, createListenerPolicy(name)));
        Optional<String> user = values.findValue(SecuritySettings.BOOTSTRAP_USER);
        Optional<String> password = values.findValue(SecuritySettings.BOOTSTRAP_PASSWORD);
        if (user.isPresent() != password.isPresent()) {
            throw values.createConflict(
                    SecuritySettings.BOOTSTRAP_USER, "expected it together with sasl.bootstrap.password");
        }
        return new SecurityConfig(
                policies,
                values.findValue(SecuritySettings.AUTHORIZER).isPresent()
                        || policies.values().stream().anyMatch(SecurityConfig.Listener::isAuthenticating),
                getSuperUsers(),
                values.getValue(SecuritySettings.ALLOW_IF_NO_ACL),
                user.map(name -> new SecurityConfig.BootstrapUser(
                                name,
                                password.orElseThrow(),
                                values.findValue(SecuritySettings.BOOTSTRAP_ENABLE)
                                        .orElse(null)))
                        .orElse(null),
                new SecurityConfig.Limits(
                        maxConnectionCount,
                        values.getValue(SecuritySettings.MAX_CONNECTIONS_PER_IP),
                        values.findValue(SecuritySettings.CONNECTION_OVERRIDES).orElse(Map.of()),
                        values.getValue(SecuritySettings.MAX_RECEIVE_SIZE),
                        getHandshakeTimeoutMs(),
                        values.getValue(SecuritySettings.FAILURE_DELAY_MS),
                        values.getValue(SecuritySettings.MAX_REAUTH_MS)));
    }

    private SecurityConfig.Listener createListenerPolicy(String name) {
        SecurityProtocol protocol = getProtocol(name);
        if (!protocol.usesSasl()) {
            boolean usesCertificates = protocol.usesTls() && getClientAuth(name) != ClientAuth.NONE;
            return new SecurityConfig.Listener(List.of(), usesCertificates ? getPrincipalMapper(name) : null, null);
        }
        List<String> mechanisms = values.getListenerValue(name, SecuritySettings.SASL_MECHANISMS);
        if (!protocol.usesTls() && mechanisms.contains(SecurityConfig.PLAIN)) {
            throw new ConfigException("Invalid sasl.enabled.mechanisms for listener " + name
                    + ": PLAIN sends the password as it is, so it needs SASL_SSL");
        }
        return new SecurityConfig.Listener(
                mechanisms,
                null,
                mechanisms.contains(SecurityConfig.OAUTHBEARER) ? OAuthListeners.createConfig(values, name) : null);
    }

    /** Nodes present certificates on a listener that they share with clients, even if the clients do not. */
    private TlsContext loadTlsContext(String name) {
        ClientAuth clientAuth = getClientAuth(name);
        if (name.equals(controllerListenerName)) {
            clientAuth = ClientAuth.REQUIRE;
        } else if (name.equals(listeners.internalName()) && clientAuth == ClientAuth.NONE) {
            clientAuth = ClientAuth.OPTIONAL;
        }
        try {
            return TlsContext.loadForListener(
                    new TlsSettings(
                            setting -> values.findListenerText(name, setting).orElse(null)),
                    clientAuth);
        } catch (IOException e) {
            throw new ConfigException("Listener " + name + ": " + e.getMessage(), e);
        }
    }

    /** All nodes of a role normally share {@code super.users}, so peers would reject a node that its own list lacks. */
    private void checkOwnPrincipal() {
        String name = listeners.internalName();
        String subject = Objects.requireNonNull(tlsContexts.get(name))
                .getCertificate()
                .getSubjectX500Principal()
                .getName();
        String principal = getPrincipalMapper(name).findPrincipal(subject);
        if (principal == null) {
            throw new ConfigException(
                    "Invalid ssl.principal.mapping.rules: no rule matches this node's subject " + subject);
        }
        if (!getSuperUsers().contains(principal)) {
            throw values.createConflict(
                    SecuritySettings.SUPER_USERS,
                    "it must list every broker and controller, including this node, " + principal);
        }
    }

    private void reportExposure(Role role, Consumer<String> warningHandler) {
        String name = listeners.internalName();
        Endpoint endpoint = Objects.requireNonNull(listeners.bound().get(name));
        if (!tlsContexts.containsKey(name) && !Listeners.isLoopbackHost(endpoint.host())) {
            String exposure = role == Role.BROKER
                    ? "read and overwrite records as a replica, regardless of ACLs"
                    : "delete topics, change ACLs, and read or replace SCRAM credentials";
            warningHandler.accept("listener " + name + " on " + endpoint
                    + " accepts internal RPC without authentication: whoever reaches it can " + exposure
                    + ". Keep it on a private network, or map it to SSL (docs/operations/security.md)");
        }
        if (!clientConfig.authorizationEnabled()) {
            return;
        }
        if (getSuperUsers().isEmpty() && !clientConfig.allowIfNoAcl()) {
            warningHandler.accept(
                    "ACLs deny by default and super.users is empty, so no client can create the first ACL");
        }
        if (getSuperUsers().contains(ANONYMOUS) || clientConfig.allowIfNoAcl()) {
            String exposure = getSuperUsers().contains(ANONYMOUS)
                    ? "everything, because super.users contains " + ANONYMOUS
                    : "every resource without an ACL, because allow.everyone.if.no.acl.found=true";
            listeners.bound().keySet().stream()
                    .filter(this::admitsAnonymousClients)
                    .forEach(listener -> warningHandler.accept(
                            "listener " + listener + " gives unauthenticated clients access to " + exposure));
        }
    }

    private boolean admitsAnonymousClients(String listenerName) {
        SecurityProtocol protocol = getProtocol(listenerName);
        return protocol == SecurityProtocol.PLAINTEXT
                || (protocol == SecurityProtocol.SSL && getClientAuth(listenerName) != ClientAuth.REQUIRE);
    }
}
