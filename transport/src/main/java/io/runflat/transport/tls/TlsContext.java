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
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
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
    private @Nullable String reportedProblem;

    /** {@code server} and {@code certificate} are null without a key store. */
    private record Material(
            @Nullable KeyStoreSource keyStore,
            @Nullable KeyStoreSource trustStore,
            @Nullable X509Certificate certificate,
            @Nullable SslContext server,
            SslContext client) {}

    private TlsContext(TlsSettings settings, ClientAuth clientAuth) throws IOException {
        this.settings = settings;
        this.clientAuth = clientAuth;
        this.material = createMaterial(settings, clientAuth, readKeyStore(settings), readTrustStore(settings));
    }

    /** @throws IOException with a message that names the setting and contains no secret */
    public static TlsContext loadForListener(TlsSettings settings, ClientAuth clientAuth) throws IOException {
        TlsContext context = new TlsContext(settings, clientAuth);
        if (context.material.keyStore() == null) {
            throw new IOException("Missing ssl.keystore.location: TLS needs a private key and a certificate");
        }
        if (clientAuth != ClientAuth.NONE && context.material.trustStore() == null) {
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

    /** BoringSSL where its native library loads; journal/tls.md has the comparison. */
    public static SslProvider getProvider() {
        return OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    }

    /** The current certificate of a listener. */
    public X509Certificate getCertificate() {
        return Objects.requireNonNull(material.certificate());
    }

    public SslHandler createServerHandler(ByteBufAllocator allocator) {
        return Objects.requireNonNull(material.server()).newHandler(allocator);
    }

    public SslHandler createClientHandler(ByteBufAllocator allocator, Endpoint peer) {
        return material.client().newHandler(allocator, peer.host(), peer.port());
    }

    /** Gives new connections the files' current content, unless it is invalid. Called by one thread that may block. */
    public void reloadIfChanged(String listenerName) {
        try {
            KeyStoreSource keyStore = readKeyStore(settings);
            KeyStoreSource trustStore = readTrustStore(settings);
            if (!KeyStoreSource.hasSameContent(keyStore, material.keyStore())
                    || !KeyStoreSource.hasSameContent(trustStore, material.trustStore())) {
                material = createMaterial(settings, clientAuth, keyStore, trustStore);
                LOG.info(
                        "Reloaded the TLS files of listener {}; its certificate expires at {}",
                        listenerName,
                        getCertificate().getNotAfter().toInstant());
            }
            reportedProblem = null;
        } catch (IOException e) {
            if (!Objects.equals(reportedProblem, e.getMessage())) {
                LOG.warn("Listener {} keeps its previous TLS files. {}", listenerName, e.getMessage());
            }
            reportedProblem = e.getMessage();
        }
    }

    private static @Nullable KeyStoreSource readKeyStore(TlsSettings settings) throws IOException {
        return KeyStoreSource.readSource(
                settings, "ssl.keystore", "ssl.keystore.key", "ssl.keystore.certificate.chain");
    }

    private static @Nullable KeyStoreSource readTrustStore(TlsSettings settings) throws IOException {
        return KeyStoreSource.readSource(settings, "ssl.truststore", "ssl.truststore.certificates");
    }

    private static Material createMaterial(
            TlsSettings settings,
            ClientAuth clientAuth,
            @Nullable KeyStoreSource keyStore,
            @Nullable KeyStoreSource trustStore)
            throws IOException {
        List<X509Certificate> trusted = trustStore == null ? null : trustStore.parseTrustedCertificates();
        SslContextBuilder client = SslContextBuilder.forClient()
                .endpointIdentificationAlgorithm(settings.isHostNameVerified() ? "HTTPS" : null);
        if (keyStore == null) {
            return new Material(null, trustStore, null, null, buildContext(client, settings, trusted));
        }
        KeyStore.PrivateKeyEntry identity = keyStore.parseIdentity(
                settings.findValue("ssl.key.password").map(String::toCharArray).orElse(null));
        List<X509Certificate> chain = Arrays.stream(identity.getCertificateChain())
                .map(X509Certificate.class::cast)
                .toList();
        SslContextBuilder server =
                SslContextBuilder.forServer(identity.getPrivateKey(), chain).clientAuth(clientAuth);
        return new Material(
                keyStore,
                trustStore,
                chain.getFirst(),
                buildContext(server, settings, trusted),
                buildContext(client.keyManager(identity.getPrivateKey(), chain), settings, trusted));
    }

    private static SslContext buildContext(
            SslContextBuilder builder, TlsSettings settings, @Nullable List<X509Certificate> trusted)
            throws IOException {
        if (trusted != null) {
            builder.trustManager(trusted);
        }
        settings.findList("ssl.cipher.suites").ifPresent(builder::ciphers);
        try {
            return builder.sslProvider(getProvider())
                    .protocols(settings.findList("ssl.enabled.protocols").orElse(DEFAULT_PROTOCOLS))
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IOException(
                    "Cannot set up TLS with these keys, ssl.enabled.protocols and ssl.cipher.suites: " + e.getMessage(),
                    e);
        }
    }
}
