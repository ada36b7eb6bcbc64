package io.runflat.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.common.store.ObjectStoreException.Reason;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Responses that a real service rarely sends, from a server on loopback. */
class S3ObjectStoreTest {
    private HttpServer server;
    private volatile HttpHandler handler;
    private Path credentialsFile;
    private S3ObjectStore store;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> handler.handle(exchange));
        server.start();
        credentialsFile = directory.resolve("credentials");
        Files.writeString(credentialsFile, "[default]\naws_access_key_id = first\naws_secret_access_key = s\n");
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        store = new S3ObjectStore(new S3Location(endpoint, "us-east-1", "bucket", "prefix/", credentialsFile));
    }

    @AfterEach
    void stopServer() {
        store.close();
        server.stop(0);
    }

    private static HttpHandler createHandler(int statusCode, String body, int declaredBytes) {
        return exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(statusCode, declaredBytes);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        };
    }

    private static HttpHandler createHandler(int statusCode, String body) {
        return createHandler(statusCode, body, body.length());
    }

    private void assertReadFails(Reason reason, String message) {
        assertThatThrownBy(() -> store.readRange("key", 0, ByteBuffer.allocate(4)))
                .isInstanceOfSatisfying(
                        ObjectStoreException.class,
                        e -> assertThat(e.getReason()).isEqualTo(reason))
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource({
        "404, NoSuchKey, NOT_FOUND, NoSuchKey",
        "416, InvalidRange, NOT_FOUND, InvalidRange",
        "404, NoSuchBucket, MISCONFIGURED, remote.storage.url",
        "403, SignatureDoesNotMatch, MISCONFIGURED, remote.storage.credentials.file",
        "400, AuthorizationHeaderMalformed, MISCONFIGURED, remote.storage.region",
        "403, InvalidObjectState, MISCONFIGURED, InvalidObjectState",
        "400, KMS.DisabledException, MISCONFIGURED, KMSDisabledException",
        "503, SlowDown, UNAVAILABLE, remote.storage.endpoint",
        "404, PageOfAProxy, UNAVAILABLE, remote.storage.endpoint"
    })
    void classifiesAnErrorAndNamesItsSetting(int statusCode, String code, Reason reason, String message) {
        handler = createHandler(statusCode, "<Error><Code>" + code + "</Code></Error>");
        assertReadFails(reason, message);
    }

    @Test
    void acceptsOnlyTheRequestedLength() {
        handler = createHandler(206, "ab");
        assertReadFails(Reason.NOT_FOUND, "has only 2");
        handler = createHandler(200, "the whole object");
        assertReadFails(Reason.UNAVAILABLE, "has more");
        handler = createHandler(206, "ab", 4);
        assertReadFails(Reason.UNAVAILABLE, "remote.storage.endpoint");
    }

    @Test
    void continuesAListingAfterAnEmptyPage() throws ObjectStoreException {
        handler = exchange -> createHandler(
                        200,
                        exchange.getRequestURI().getQuery().contains("continuation-token")
                                ? "<ListBucketResult><Contents><Key>prefix/a/1</Key></Contents></ListBucketResult>"
                                : "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken></ListBucketResult>")
                .handle(exchange);
        assertThat(store.listKeys("a/", "")).containsExactly("a/1");
    }

    @Test
    void reportsAKeyThatWasNotDeleted() {
        handler =
                createHandler(200, "<DeleteResult><Error><Key>k</Key><Code>AccessDenied</Code></Error></DeleteResult>");
        assertThatThrownBy(() -> store.deleteObjects(List.of("k"))).hasMessageContaining("AccessDenied");
    }

    @Test
    void sendsTheChecksumThatObjectLockRequires() throws ObjectStoreException {
        List<String> checksums = new CopyOnWriteArrayList<>();
        handler = exchange -> {
            checksums.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
            createHandler(200, "").handle(exchange);
        };
        store.putObject("key", ByteBuffer.wrap(new byte[] {'a', 'b', 'c'}));
        assertThat(checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
    }

    @Test
    void usesReplacedCredentials() throws IOException {
        List<String> authorizations = new CopyOnWriteArrayList<>();
        handler = exchange -> {
            authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
            createHandler(206, "abcd").handle(exchange);
        };
        store.readRange("key", 0, ByteBuffer.allocate(4));
        Files.writeString(credentialsFile, "aws_access_key_id=second\naws_secret_access_key=s\n");
        store.readRange("key", 0, ByteBuffer.allocate(4));
        assertThat(authorizations.getFirst()).contains("Credential=first/");
        assertThat(authorizations.getLast()).contains("Credential=second/");

        Files.delete(credentialsFile);
        assertReadFails(Reason.UNAVAILABLE, "Cannot read remote.storage.credentials.file");
        assertThat(authorizations).hasSize(2);
    }
}
