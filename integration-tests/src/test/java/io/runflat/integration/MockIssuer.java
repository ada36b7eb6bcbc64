package io.runflat.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;

/** An OAuth issuer on loopback. A token's subject is the client ID, and its audience is the client secret. */
final class MockIssuer implements AutoCloseable {
    static final String NAME = "mock-issuer";
    static final int TOKEN_LIFETIME_SECONDS = 4;

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private volatile RSAKey key;
    volatile boolean servesKeys = true;

    MockIssuer() throws IOException, JOSEException {
        rotateKey();
        server.createContext(
                "/keys", exchange -> sendJson(exchange, servesKeys ? 200 : 503, new JWKSet(key).toString()));
        server.createContext("/token", exchange -> {
            String encoded =
                    exchange.getRequestHeaders().getFirst("Authorization").substring("Basic ".length());
            String[] client = new String(Base64.getDecoder().decode(encoded), UTF_8).split(":", 2);
            sendJson(exchange, 200, "{\"access_token\":\"" + createToken(client[0], client[1]) + "\"}");
        });
        server.start();
    }

    String getUrl(String path) {
        return "http://127.0.0.1:" + server.getAddress().getPort() + path;
    }

    void rotateKey() throws JOSEException {
        key = new RSAKeyGenerator(2048).keyIDFromThumbprint(true).generate();
    }

    String createToken(String subject, String audience) {
        RSAKey current = key;
        long nowSeconds = Instant.now().getEpochSecond();
        JWSObject token = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.RS256)
                        .keyID(current.getKeyID())
                        .build(),
                new Payload(Map.of(
                        "iss",
                        NAME,
                        "sub",
                        subject,
                        "aud",
                        audience,
                        "iat",
                        nowSeconds,
                        "exp",
                        nowSeconds + TOKEN_LIFETIME_SECONDS)));
        try {
            token.sign(new RSASSASigner(current));
        } catch (JOSEException e) {
            throw new AssertionError(e);
        }
        return token.serialize();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(json.getBytes(UTF_8));
        }
    }
}
