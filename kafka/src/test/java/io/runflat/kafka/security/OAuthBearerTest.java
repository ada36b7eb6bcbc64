package io.runflat.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.PlainObject;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.sun.net.httpserver.HttpServer;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OAuthBearerTest {
    private static final long REFRESH_INTERVAL_MS = 60_000;

    @TempDir
    Path directory;

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedProcess process = scheduler.createProcess("broker");
    private final JWK key = createKey("first");
    private Path keysFile;
    private OAuthConfig config;
    private SigningKeys keys;

    @BeforeEach
    void loadKeys() throws IOException {
        keysFile = directory.resolve("keys.json");
        publishKeys(key);
        config =
                new OAuthConfig(keysFile.toUri(), REFRESH_INTERVAL_MS, "issuer", Set.of("runflat", "kafka"), 30, "sub");
        keys = new SigningKeys(config, process.createLoop("jwks"));
        scheduler.runForMs(10);
    }

    @Test
    void sessionEndsWithTheToken() throws Exception {
        assertThat(logIn(signToken(key, "{}"))).isInstanceOfSatisfying(SaslStep.Success.class, success -> {
            assertThat(success.user()).isEqualTo("alice");
            assertThat(success.lifetimeMs()).isBetween(99_000L, 100_000L);
        });
    }

    @Test
    void tokenWithinTheClockSkewGetsTheRestOfIt() throws Exception {
        String token = signToken(key, "{}");
        scheduler.runForMs(120_000);
        assertThat(((SaslStep.Success) logIn(token)).lifetimeMs()).isBetween(9_000L, 10_000L);

        scheduler.runForMs(11_000);
        assertThat(logIn(token)).isEqualTo(new SaslStep.Failure("Expired JWT"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'iss':'other'}", "{'iss':null}", "{'aud':'other'}", "{'aud':null}", "{'aud':[]}", "{'aud':[null]}",
                "{'exp':null}", "{'exp':1}", "{'exp':'never'}", "{'nbf':99999999999}", "{'sub':null}", "{'sub':' '}",
                "{'sub':['alice']}", "{'nbf':9223372036854775807}", "{'exp':-9223372036854775}",
                        "{'exp':-13835058055282163}"
            })
    void rejectsInvalidClaims(String changes) throws Exception {
        assertThat(logIn(signToken(key, changes))).isInstanceOf(SaslStep.Failure.class);
    }

    @Test
    void rejectsAUserNameThatUtf8CannotEncode() throws Exception {
        String claims = createClaims("{}").toString().replace("alice", "alice\\ud800");
        JWSObject token = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(), new Payload(claims));
        token.sign(new DefaultJWSSignerFactory().createJWSSigner(key));

        assertThat(logIn(token.serialize()))
                .isEqualTo(new SaslStep.Failure("the token's claim sub is not a user name"));
    }

    @Test
    void rejectsUnsignedForgedAndAlteredTokens() throws Exception {
        JWSObject keyedByPublicKey = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), createClaims("{}"));
        keyedByPublicKey.sign(new MACSigner(key.toECKey().toPublicKey().getEncoded()));
        String valid = signToken(key, "{}");
        String signedPart = valid.substring(0, valid.lastIndexOf('.') + 1);

        for (String token : List.of(
                new PlainObject(createClaims("{}")).serialize(),
                keyedByPublicKey.serialize(),
                signToken(createKey("first"), "{}"),
                signedPart,
                signedPart + Base64URL.encode(new byte[64]),
                valid.replace(
                        createClaims("{}").toBase64URL().toString(),
                        createClaims("{'sub':'admin'}").toBase64URL().toString()))) {
            assertThat(logIn(token)).as(token).isInstanceOf(SaslStep.Failure.class);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"n,a=alice,|true", "n,a=admin,|false", "p=tls-unique,,|false"})
    void authorizationIdMustBeTheSubject(String header, boolean isAccepted) throws Exception {
        SaslStep step = new OAuthBearerExchange(config, keys, process)
                .evaluateToken(header + "\1auth=Bearer " + signToken(key, "{}") + "\1traceId=7\1\1", null);

        assertThat(step).isInstanceOf(isAccepted ? SaslStep.Success.class : SaslStep.Failure.class);
    }

    @Test
    void newKeyWorksAtOnceAndRemovedKeyUntilTheNextLoad() throws Exception {
        JWK second = new RSAKeyGenerator(2048).keyID("second").generate();
        publishKeys(key, second);
        assertThat(logIn(signToken(second, "{}"))).isInstanceOf(SaslStep.Success.class);

        publishKeys(second);
        assertThat(logIn(signToken(key, "{}"))).isInstanceOf(SaslStep.Success.class);
        scheduler.runForMs(REFRESH_INTERVAL_MS + 10);
        assertThat(logIn(signToken(key, "{}"))).isInstanceOf(SaslStep.Failure.class);
    }

    @Test
    void failedLoadKeepsTheKeysAndGivesNoVerdictOnOthers() throws Exception {
        Files.writeString(keysFile, "<html>");

        assertThat(logIn(signToken(createKey("second"), "{}"))).isInstanceOf(SaslStep.Unavailability.class);
        assertThat(logIn(signToken(key, "{}"))).isInstanceOf(SaslStep.Success.class);
    }

    @Test
    void unsupportedKeysAreIgnored() throws Exception {
        JWK second = createKey("second");
        Files.writeString(
                keysFile,
                "{'keys':[{'kty':'EC','crv':'BP-256','x':'AA','y':'AA'},null,7,{'kty':'RSA'},%s]}"
                        .replace('\'', '"')
                        .formatted(second.toPublicJWK()));

        assertThat(logIn(signToken(second, "{}"))).isInstanceOf(SaslStep.Success.class);
    }

    @Test
    void emptySetRevokesAllKeysAndGivesNoVerdict() throws Exception {
        publishKeys();
        scheduler.runForMs(REFRESH_INTERVAL_MS + 10);

        assertThat(logIn(signToken(key, "{}"))).isInstanceOf(SaslStep.Unavailability.class);
    }

    @Test
    void acceptsAThumbprintThatTheKeyLacksAndAPaddedSignature() throws Exception {
        JWSObject token = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.ES256)
                        .keyID(key.getKeyID())
                        .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]))
                        .build(),
                createClaims("{}"));
        token.sign(new DefaultJWSSignerFactory().createJWSSigner(key));

        assertThat(logIn(token.serialize())).isInstanceOf(SaslStep.Success.class);
        assertThat(logIn(token.serialize() + "==")).isInstanceOf(SaslStep.Success.class);
    }

    @Test
    @Timeout(60)
    void loadEndsAlthoughTheResponseKeepsArriving() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            for (int count = 0; count < 300; count++) {
                exchange.getResponseBody().write(' ');
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
            exchange.close();
        });
        server.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            assertThatThrownBy(() -> SigningKeys.loadKeys(url)).hasMessageContaining("TimeoutException");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void requestedLoadsAreOneSecondApart() {
        var load = keys.requestLoad();
        scheduler.runForMs(900);
        assertThat(load).isNotDone();
        scheduler.runForMs(200);
        assertThat(load).isCompletedWithValue(true);
    }

    private SaslStep logIn(String token) {
        String message = "n,,\1auth=Bearer " + token + "\1\1";
        SaslExchange exchange = new OAuthBearerExchange(config, keys, process);
        SaslStep step = exchange.evaluateToken(message, null);
        if (step instanceof SaslStep.Deferral deferral) {
            scheduler.runUntil(deferral.event()::isDone, 2_000);
            return exchange.evaluateToken(message, null);
        }
        return step;
    }

    private void publishKeys(JWK... published) throws IOException {
        Files.writeString(keysFile, new JWKSet(List.of(published)).toString());
    }

    private String signToken(JWK signingKey, String changes) throws Exception {
        JWSAlgorithm algorithm =
                signingKey.getKeyType().getValue().equals("RSA") ? JWSAlgorithm.RS256 : JWSAlgorithm.ES256;
        JWSObject token = new JWSObject(
                new JWSHeader.Builder(algorithm)
                        .keyID(signingKey.getKeyID())
                        .type(new JOSEObjectType("at+jwt"))
                        .build(),
                createClaims(changes));
        token.sign(new DefaultJWSSignerFactory().createJWSSigner(signingKey));
        return token.serialize();
    }

    private Payload createClaims(String changes) throws Exception {
        Map<String, Object> claims = new HashMap<>(Map.of(
                "iss",
                "issuer",
                "aud",
                List.of("other", "kafka"),
                "sub",
                "alice",
                "exp",
                process.getWallClockMs() / 1_000 + 100));
        claims.putAll(JSONObjectUtils.parse(changes.replace('\'', '"')));
        return new Payload(claims);
    }

    private static JWK createKey(String keyId) {
        try {
            return new ECKeyGenerator(Curve.P_256).keyID(keyId).generate();
        } catch (JOSEException e) {
            throw new AssertionError(e);
        }
    }
}
