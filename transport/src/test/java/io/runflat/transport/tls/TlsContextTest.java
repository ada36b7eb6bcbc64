package io.runflat.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.ClientAuth;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
