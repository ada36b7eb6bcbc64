package io.runflat.kafka.security;

import io.netty.channel.Channel;
import io.runflat.common.Clock;
import io.runflat.common.audit.Caller;
import io.runflat.metadata.ClusterImage;
import io.runflat.transport.tls.TlsContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What all sessions of a broker share.
 *
 * @param images returns the latest image, on any thread
 * @param nonceRandom thread-safe
 */
public record ClientSecurity(
        SecurityConfig config,
        Supplier<ClusterImage> images,
        RandomGenerator nonceRandom,
        ClientQuotas quotas,
        ParameterForms parameterForms,
        TokenIssuers issuers) {
    public static final String ANONYMOUS = Caller.ANONYMOUS_PRINCIPAL;

    /** The channel's TLS handshake, if any, is complete. Returns null if its certificate maps to no principal. */
    public @Nullable ClientSession createSession(Channel channel, String listenerName, Clock clock) {
        SecurityConfig.Listener listener =
                config.listeners().getOrDefault(listenerName, SecurityConfig.Listener.ANONYMOUS);
        String host =
                channel.remoteAddress() instanceof InetSocketAddress address ? formatHost(address.getAddress()) : "";
        ClientSession session = new ClientSession(this, listener, host, channel.remoteAddress(), clock);
        if (listener.saslMechanisms().isEmpty()) {
            PrincipalMapper mapper = listener.principalMapper();
            String subject = TlsContext.findPeerSubject(channel);
            String principal = mapper == null || subject == null ? ANONYMOUS : mapper.findPrincipal(subject);
            if (principal == null) {
                return null;
            }
            session.setPrincipal(principal);
        }
        return session;
    }

    /** The form in which ACLs hold an address: canonical, and without an IPv6 scope. */
    public static String formatHost(InetAddress address) {
        String host = address.getHostAddress();
        int scopeIndex = host.indexOf('%');
        return scopeIndex < 0 ? host : host.substring(0, scopeIndex);
    }
}
