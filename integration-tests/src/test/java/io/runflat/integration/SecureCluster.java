package io.runflat.integration;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.runflat.common.Endpoint;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.NettyTransport;
import io.runflat.transport.tls.InternalSecurity;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/**
 * Two brokers and a controller. The listener CLIENT uses SASL over TLS with a PKCS12 key store; INTERNAL and CONTROLLER
 * use TLS with PEM files, and INTERNAL also serves clients, with or without a certificate.
 */
final class SecureCluster implements AutoCloseable {
    static final String ADMIN_PASSWORD = "bootstrap#s3cret";
    static final String STORE_PASSWORD = "store-s3cret";

    final Path directory;
    final Path authorityFile;
    final LocalCluster cluster;
    final MonitoringClient firstBroker;
    private final X509Bundle authority;

    SecureCluster(Path directory) throws Exception {
        this.directory = directory;
        authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        authorityFile = Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM());
        replaceClientListenerCertificate("first");
        ClusterOptions options = TestCluster.createOptions(directory, 2, 1)
                .setProperty("listener.security.protocol.map", "CLIENT:SASL_SSL,INTERNAL:SSL,CONTROLLER:SSL")
                .setProperty("ssl.keystore.location", writePemKeyStore("node").toString())
                .setProperty("ssl.truststore.location", authorityFile.toString())
                .setProperty("ssl.principal.mapping.rules", "RULE:^CN=(.*)$/$1/")
                .setProperty("ssl.reload.interval.ms", "200")
                .setProperty("super.users", "User:admin;User:node");
        Map.of(
                        "listener.name.client.ssl.keystore.location",
                                directory.resolve("client-listener.p12").toString(),
                        "listener.name.client.ssl.keystore.password", STORE_PASSWORD,
                        "listener.name.internal.ssl.client.auth", "requested",
                        "sasl.enabled.mechanisms", "SCRAM-SHA-256,SCRAM-SHA-512,PLAIN",
                        "sasl.bootstrap.user", "admin",
                        "sasl.bootstrap.password", ADMIN_PASSWORD,
                        "group.initial.rebalance.delay.ms", "0",
                        "offsets.topic.num.partitions", "2")
                .forEach((key, value) -> options.setProperty(Node::isBroker, key, value));
        firstBroker = MonitoringClient.configureListeners(options, List.of(1)).get(1);
        cluster = LocalCluster.startCluster(options);
    }

    Path writePemKeyStore(String commonName) throws Exception {
        X509Bundle identity = issueCertificate(commonName);
        return Files.writeString(
                directory.resolve(commonName + ".pem"), identity.getPrivateKeyPEM() + identity.getCertificatePEM());
    }

    void replaceClientListenerCertificate(String commonName) throws Exception {
        char[] password = STORE_PASSWORD.toCharArray();
        Path temporaryFile = directory.resolve("next.p12");
        try (OutputStream output = Files.newOutputStream(temporaryFile)) {
            issueCertificate(commonName).toKeyStore(password).store(output, password);
        }
        Files.move(temporaryFile, directory.resolve("client-listener.p12"), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns the subject of the certificate that the first broker shows to a new client. */
    String readClientListenerSubject() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
            try (SSLSocket socket = (SSLSocket) context.getSocketFactory()
                    .createSocket(Node.HOST, cluster.getNode(1).port())) {
                return socket.getSession().getPeerPrincipal().getName();
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }

    Map<String, Object> createSaslSettings(String mechanism, String user, String password) {
        Class<?> module = mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
        Map<String, Object> settings = createTlsSettings("SASL_SSL", cluster.getBootstrapServers());
        settings.put("sasl.mechanism", mechanism);
        settings.put(
                "sasl.jaas.config",
                "%s required username=\"%s\" password=\"%s\";".formatted(module.getName(), user, password));
        return settings;
    }

    Map<String, Object> createAdminSettings() {
        return createSaslSettings("SCRAM-SHA-512", "admin", ADMIN_PASSWORD);
    }

    /** For the listener INTERNAL. A null {@code commonName} gives a client without a certificate. */
    Map<String, Object> createCertificateSettings(String commonName) throws Exception {
        Map<String, Object> settings =
                createTlsSettings("SSL", Node.HOST + ":" + cluster.getNode(1).internalPort());
        if (commonName != null) {
            settings.put("ssl.keystore.type", "PEM");
            settings.put("ssl.keystore.location", writePemKeyStore(commonName).toString());
        }
        return settings;
    }

    boolean isInternalRpcAccepted(String commonName, Endpoint endpoint, String serviceName) throws Exception {
        Map<String, String> settings = new HashMap<>();
        createCertificateSettings(commonName).forEach((key, value) -> settings.put(key, value.toString()));
        String clusterId =
                ClusterLayout.loadLayout(cluster.getDirectory()).orElseThrow().clusterId();
        NettyTransport transport =
                new NettyTransport(clusterId, ByteBufAllocator.DEFAULT, InternalSecurity.loadClientSettings(settings));
        CompletableFuture<Boolean> accepted = new CompletableFuture<>();
        try (NettyEventLoop loop =
                NettyEventLoop.start("internal-client", (_, error) -> accepted.completeExceptionally(error))) {
            loop.execute(() -> transport.connect(endpoint, serviceName, loop, new ConnectionListener() {
                @Override
                public void onConnected() {
                    accepted.complete(true);
                }

                @Override
                public void onMessage(ByteBuf message) {}

                @Override
                public void onClosed(CloseCause cause) {
                    accepted.complete(false);
                }
            }));
            return accepted.get();
        }
    }

    /** Runs one of Kafka's tools as the administrator. */
    String runTool(Class<?> mainClass, Object... arguments) throws IOException {
        Path settingsFile = Files.write(
                directory.resolve("admin.properties"),
                createAdminSettings().entrySet().stream().map(Object::toString).toList());
        return ExternalCommand.runKafkaTool(
                directory,
                mainClass,
                List.of("--bootstrap-server", cluster.getBootstrapServers(), "--command-config", settingsFile),
                List.of(arguments));
    }

    @Override
    public void close() {
        cluster.close();
    }

    private Map<String, Object> createTlsSettings(String protocol, String bootstrapServers) {
        return new HashMap<>(Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "security.protocol",
                protocol,
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.location",
                authorityFile.toString()));
    }

    private X509Bundle issueCertificate(String commonName) throws Exception {
        return new CertificateBuilder()
                .subject("CN=" + commonName)
                .addSanIpAddress(Node.HOST)
                .buildIssuedBy(authority);
    }
}
