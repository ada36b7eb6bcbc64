package io.runflat.transport.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.runflat.common.Endpoint;
import java.io.IOException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the TLS handlers of one listener and of the connections that a node opens to its peers' listeners of the same
 * name. Creating a handler is thread-safe and uses only memory; loading blocks on the disk.
 */
public final class TlsContext {
    private static final Logger LOG = LoggerFactory.getLogger(TlsContext.class);
    private static final List<String> DEFAULT_PROTOCOLS = List.of("TLSv1.3", "TLSv1.2");

    private final TlsSettings settings;
    private final ClientAuth clientAuth;
    private volatile Material material;

    /** The last warning for each kind of store. */
    private final Map<String, String> reportedProblems = new HashMap<>();

    private record Identity(KeyStoreSource source, PrivateKey key, List<X509Certificate> chain) {}

    private record Trust(KeyStoreSource source, List<X509Certificate> certificates) {}

    /** {@code identity} and {@code server} are null without a key store. */
    private record Material(
            @Nullable Identity identity,
            @Nullable Trust trust,
            @Nullable SslContext server,
            SslContext client) {}

    private interface StoreReload {
        /** Returns null if the store is unchanged. */
        @Nullable
        Material loadMaterial() throws IOException;
    }

    private TlsContext(TlsSettings settings, ClientAuth clientAuth) throws IOException {
        this.settings = settings;
        this.clientAuth = clientAuth;
        KeyStoreSource keyStore = readKeyStore(settings);
        KeyStoreSource trustStore = readTrustStore(settings);
        this.material = createMaterial(
                settings,
                clientAuth,
                keyStore == null ? null : parseIdentity(settings, keyStore),
                trustStore == null ? null : parseTrust(trustStore));
    }

    /** @throws IOException with a message that names the setting and contains no secret */
    public static TlsContext loadForListener(TlsSettings settings, ClientAuth clientAuth) throws IOException {
        TlsContext context = new TlsContext(settings, clientAuth);
        if (context.material.identity() == null) {
            throw new IOException("Missing ssl.keystore.location: TLS needs a private key and a certificate");
        }
        if (clientAuth != ClientAuth.NONE && context.material.trust() == null) {
            // The JVM's default would accept every certificate of a public authority as an identity.
            throw new IOException(
                    "Missing ssl.truststore.location: the listener verifies the certificates of its peers");
        }
        return context;
    }

    public static TlsContext loadForClient(TlsSettings settings) throws IOException {
        return new TlsContext(settings, ClientAuth.NONE);
    }

    /** Returns the subject of the verified certificate in RFC 2253 format, or null if the peer presented none. */
    public static @Nullable String findPeerSubject(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        try {
            return handler == null
                    ? null
                    : handler.engine().getSession().getPeerPrincipal().getName();
        } catch (SSLPeerUnverifiedException _) {
            return null;
        }
    }

    /** BoringSSL where its native library loads; journal/decisions/tls.md has the comparison. */
    public static SslProvider getProvider() {
        return OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    }

    /** The current certificate of a listener. */
    public X509Certificate getCertificate() {
        return Objects.requireNonNull(material.identity()).chain().getFirst();
    }

    public SslHandler createServerHandler(ByteBufAllocator allocator) {
        return Objects.requireNonNull(material.server()).newHandler(allocator);
    }

    public SslHandler createClientHandler(ByteBufAllocator allocator, Endpoint peer) {
        return material.client().newHandler(allocator, peer.host(), peer.port());
    }

    /**
     * Gives new connections the current content of each store, unless that store is invalid. Called by one thread that
     * may block.
     */
    public void reloadIfChanged(String listenerName) {
        reloadStore(listenerName, "trust store", () -> {
            KeyStoreSource source = readTrustStore(settings);
            return source == null
                            || source.hasSameContent(
                                    Objects.requireNonNull(material.trust()).source())
                    ? null
                    : createMaterial(settings, clientAuth, material.identity(), parseTrust(source));
        });
        reloadStore(listenerName, "key store", () -> {
            KeyStoreSource source = readKeyStore(settings);
            return source == null
                            || source.hasSameContent(
                                    Objects.requireNonNull(material.identity()).source())
                    ? null
                    : createMaterial(settings, clientAuth, parseIdentity(settings, source), material.trust());
        });
    }

    private void reloadStore(String listenerName, String storeName, StoreReload reload) {
        try {
            Material reloaded = reload.loadMaterial();
            if (reloaded != null) {
                material = reloaded;
                LOG.info(
                        "Reloaded the TLS files of listener {}, whose {} changed; its certificate expires at {}",
                        listenerName,
                        storeName,
                        getCertificate().getNotAfter().toInstant());
            }
            reportedProblems.remove(storeName);
        } catch (IOException e) {
            String problem = String.valueOf(e.getMessage());
            if (!problem.equals(reportedProblems.put(storeName, problem))) {
                LOG.warn("Listener {} keeps its previous TLS files for the {}. {}", listenerName, storeName, problem);
            }
        }
    }

    private static @Nullable KeyStoreSource readKeyStore(TlsSettings settings) throws IOException {
        return KeyStoreSource.readSource(
                settings, "ssl.keystore", "ssl.keystore.key", "ssl.keystore.certificate.chain");
    }

    private static @Nullable KeyStoreSource readTrustStore(TlsSettings settings) throws IOException {
        return KeyStoreSource.readSource(settings, "ssl.truststore", "ssl.truststore.certificates");
    }

    private static Identity parseIdentity(TlsSettings settings, KeyStoreSource source) throws IOException {
        KeyStore.PrivateKeyEntry entry = source.parseIdentity(
                settings.findValue("ssl.key.password").map(String::toCharArray).orElse(null));
        return new Identity(
                source,
                entry.getPrivateKey(),
                Arrays.stream(entry.getCertificateChain())
                        .map(X509Certificate.class::cast)
                        .toList());
    }

    private static Trust parseTrust(KeyStoreSource source) throws IOException {
        return new Trust(source, source.parseTrustedCertificates());
    }

    private static Material createMaterial(
            TlsSettings settings, ClientAuth clientAuth, @Nullable Identity identity, @Nullable Trust trust)
            throws IOException {
        try {
            SslContextBuilder client = SslContextBuilder.forClient()
                    .endpointIdentificationAlgorithm(settings.isHostNameVerified() ? "HTTPS" : null);
            if (identity == null) {
                return new Material(null, trust, null, buildContext(client, settings, trust));
            }
            SslContextBuilder server = SslContextBuilder.forServer(identity.key(), identity.chain())
                    .clientAuth(clientAuth);
            return new Material(
                    identity,
                    trust,
                    buildContext(server, settings, trust),
                    buildContext(client.keyManager(identity.key(), identity.chain()), settings, trust));
        } catch (SSLException | RuntimeException e) {
            throw new IOException(
                    "Cannot set up TLS with these keys, ssl.enabled.protocols and ssl.cipher.suites: " + e.getMessage(),
                    e);
        }
    }

    private static SslContext buildContext(SslContextBuilder builder, TlsSettings settings, @Nullable Trust trust)
            throws SSLException {
        if (trust != null) {
            builder.trustManager(trust.certificates());
        }
        settings.findList("ssl.cipher.suites").ifPresent(builder::ciphers);
        return builder.sslProvider(getProvider())
                .protocols(settings.findList("ssl.enabled.protocols").orElse(DEFAULT_PROTOCOLS))
                .build();
    }
}
