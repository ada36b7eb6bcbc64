package io.runflat.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Cipher;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsContextTest {
    private static final String PASSWORD = "s3cret-value";

    @TempDir
    private Path directory;

    private final Map<String, String> settings = new HashMap<>();

    @ParameterizedTest
    @ValueSource(strings = {"PKCS12", "JKS"})
    void loadsBinaryStoresAndDoesNotPrintAWrongPassword(String type) throws Exception {
        X509Bundle identity = createBuilder().rsa2048().buildSelfSigned();
        Path file = directory.resolve("store");
        try (OutputStream output = Files.newOutputStream(file)) {
            identity.toKeyStore(type, PASSWORD.toCharArray()).store(output, PASSWORD.toCharArray());
        }
        for (String prefix : List.of("ssl.keystore", "ssl.truststore")) {
            settings.put(prefix + ".location", file.toString());
            settings.put(prefix + ".password", PASSWORD);
        }
        assertThat(loadContext().getCertificate()).isEqualTo(identity.getCertificate());

        settings.put("ssl.keystore.password", "wrong-" + PASSWORD);
        assertThatThrownBy(this::loadContext)
                .hasMessageContaining("ssl.keystore.location")
                .hasMessageNotContaining(PASSWORD);
    }

    @Test
    void reloadKeepsThePreviousCertificateUntilTheFileIsValid() throws Exception {
        X509Bundle first = createBuilder().buildSelfSigned();
        X509Bundle second = createBuilder().buildSelfSigned();
        X509Bundle expired = createBuilder()
                .notBefore(Instant.EPOCH)
                .notAfter(Instant.EPOCH.plusSeconds(1))
                .buildSelfSigned();
        Path file = Files.writeString(directory.resolve("node.pem"), formatPem(first, first));
        settings.put("ssl.keystore.location", file.toString());
        TlsContext context = loadContext();

        for (String invalid : List.of(
                "",
                formatPem(second, second).substring(0, 300),
                formatPem(first, second),
                formatPem(expired, expired))) {
            Files.writeString(file, invalid);
            context.reloadIfChanged("CLIENT");
            assertThat(context.getCertificate()).isEqualTo(first.getCertificate());
        }
        Files.delete(file);
        context.reloadIfChanged("CLIENT");
        assertThat(context.getCertificate()).isEqualTo(first.getCertificate());

        Files.writeString(file, formatPem(second, second));
        context.reloadIfChanged("CLIENT");
        assertThat(context.getCertificate()).isEqualTo(second.getCertificate());
    }

    @Test
    void reloadKeepsThePreviousCertificateIfTheKeyHasNone() throws Exception {
        X509Bundle identity = createBuilder().buildSelfSigned();
        Path file = Files.writeString(directory.resolve("store"), formatPem(identity, identity));
        settings.put("ssl.keystore.location", file.toString());
        settings.put("ssl.keystore.password", PASSWORD);
        TlsContext context = loadContext();
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        // Only the method for an encrypted key accepts a missing chain.
        Cipher cipher = Cipher.getInstance("PBEWithSHA1AndDESede");
        cipher.init(
                Cipher.ENCRYPT_MODE,
                SecretKeyFactory.getInstance(cipher.getAlgorithm())
                        .generateSecret(new PBEKeySpec(PASSWORD.toCharArray())));
        byte[] encryptedKey = cipher.doFinal(identity.getKeyPair().getPrivate().getEncoded());
        store.setKeyEntry("key", new EncryptedPrivateKeyInfo(cipher.getParameters(), encryptedKey).getEncoded(), null);
        try (OutputStream output = Files.newOutputStream(file)) {
            store.store(output, PASSWORD.toCharArray());
        }

        context.reloadIfChanged("CLIENT");

        assertThat(context.getCertificate()).isEqualTo(identity.getCertificate());
        assertThatThrownBy(this::loadContext).hasMessageEndingWith("its private key has no certificate");
    }

    @Test
    void eachStoreReloadsWhileTheOtherIsInvalid() throws Exception {
        X509Bundle first = createBuilder().buildSelfSigned();
        X509Bundle second = createBuilder().subject("CN=second").buildSelfSigned();
        Path keyStore = Files.writeString(directory.resolve("node.pem"), formatPem(first, first));
        Path trustStore = Files.writeString(directory.resolve("ca.pem"), first.getCertificatePEM());
        settings.put("ssl.keystore.location", keyStore.toString());
        settings.put("ssl.truststore.location", trustStore.toString());
        TlsContext context = TlsContext.loadForListener(new TlsSettings(settings::get), ClientAuth.REQUIRE);
        assertThat(acceptsClient(context, first)).isTrue();

        Files.writeString(keyStore, formatPem(first, second));
        Files.writeString(trustStore, second.getCertificatePEM());
        context.reloadIfChanged("CLIENT");
        assertThat(acceptsClient(context, first)).isFalse();
        assertThat(acceptsClient(context, second)).isTrue();

        Files.writeString(keyStore, formatPem(second, second));
        Files.delete(trustStore);
        context.reloadIfChanged("CLIENT");
        assertThat(context.getCertificate()).isEqualTo(second.getCertificate());
        assertThat(acceptsClient(context, second)).isTrue();
    }

    @Test
    void clientCertificatesNeedAnExplicitTrustStore() throws Exception {
        X509Bundle identity = createBuilder().buildSelfSigned();
        settings.put("ssl.keystore.key", formatPem(identity, identity));
        assertThatThrownBy(() -> TlsContext.loadForListener(new TlsSettings(settings::get), ClientAuth.REQUIRE))
                .hasMessageStartingWith("Missing ssl.truststore.location");
    }

    @Test
    void reportsAnEmptyStoreFile() throws IOException {
        settings.put(
                "ssl.keystore.location",
                Files.createFile(directory.resolve("node.pem")).toString());

        assertThatThrownBy(this::loadContext).hasMessageEndingWith("node.pem: the file is empty");
    }

    private static boolean acceptsClient(TlsContext context, X509Bundle identity) throws Exception {
        SslHandler serverHandler = context.createServerHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel server = new EmbeddedChannel(serverHandler, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
                // The handshake's future has the failure.
            }
        });
        EmbeddedChannel client = new EmbeddedChannel(SslContextBuilder.forClient()
                .keyManager(identity.getKeyPair().getPrivate(), identity.getCertificate())
                .trustManager(context.getCertificate())
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT));
        for (int round = 0; round < 10 && !serverHandler.handshakeFuture().isDone(); round++) {
            transferOutput(server, client);
            transferOutput(client, server);
        }
        assertThat(serverHandler.handshakeFuture().isDone()).isTrue();
        server.finishAndReleaseAll();
        client.finishAndReleaseAll();
        return serverHandler.handshakeFuture().isSuccess();
    }

    private static void transferOutput(EmbeddedChannel sender, EmbeddedChannel receiver) {
        while (receiver.isOpen() && !sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.outboundMessages().remove());
        }
    }

    private TlsContext loadContext() throws IOException {
        return TlsContext.loadForListener(new TlsSettings(settings::get), ClientAuth.NONE);
    }

    private static CertificateBuilder createBuilder() {
        return new CertificateBuilder().subject("CN=node").setIsCertificateAuthority(true);
    }

    private static String formatPem(X509Bundle keyOwner, X509Bundle certificateOwner) {
        return keyOwner.getPrivateKeyPEM() + certificateOwner.getCertificatePEM();
    }
}
