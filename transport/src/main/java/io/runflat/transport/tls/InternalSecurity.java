package io.runflat.transport.tls;

import io.netty.channel.Channel;
import io.runflat.common.audit.Caller;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a transport protects internal RPC.
 *
 * @param findContext returns the TLS context for connections to the service with that name, or null for plaintext
 * @param findRejection returns why the peer of an accepted channel may not use internal RPC, or null if it may
 * @param findPrincipal returns the principal of that peer, or null if it has none
 */
public record InternalSecurity(
        Function<String, @Nullable TlsContext> findContext,
        Function<Channel, @Nullable String> findRejection,
        Function<Channel, @Nullable String> findPrincipal) {
    public static final InternalSecurity PLAINTEXT =
            new InternalSecurity(_ -> null, _ -> null, _ -> Caller.ANONYMOUS_PRINCIPAL);

    /**
     * For a command that connects to nodes. Blocks on the disk.
     *
     * @param properties in the format of a Kafka client: {@code security.protocol} and {@code ssl.*}
     */
    public static InternalSecurity loadClientSettings(Map<String, String> properties) throws IOException {
        String protocol = properties.getOrDefault("security.protocol", "PLAINTEXT");
        return switch (protocol.toUpperCase(Locale.ROOT)) {
            case "PLAINTEXT", "SASL_PLAINTEXT" -> PLAINTEXT;
            case "SSL", "SASL_SSL" -> {
                TlsContext context = TlsContext.loadForClient(new TlsSettings(properties::get));
                yield new InternalSecurity(_ -> context, _ -> "it is not a node", _ -> null);
            }
            default ->
                throw new IOException("Invalid security.protocol=" + protocol
                        + ": expected PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL");
        };
    }

    /**
     * Accepts only peers with a verified certificate whose principal is a super user.
     *
     * @param mapSubject returns the principal for a certificate's subject, or null if it has none
     */
    public static InternalSecurity createMutualTls(
            Function<String, @Nullable TlsContext> findContext,
            Function<String, @Nullable String> mapSubject,
            Set<String> superUsers) {
        return new InternalSecurity(
                findContext,
                channel -> {
                    String subject = TlsContext.findPeerSubject(channel);
                    if (subject == null) {
                        return "it requires a client certificate from an authority in its trust store";
                    }
                    String principal = mapSubject.apply(subject);
                    return principal != null && superUsers.contains(principal)
                            ? null
                            : "its super.users does not contain "
                                    + Objects.requireNonNullElse(principal, "a principal for " + subject);
                },
                channel -> {
                    String subject = TlsContext.findPeerSubject(channel);
                    return subject == null ? null : mapSubject.apply(subject);
                });
    }
}
