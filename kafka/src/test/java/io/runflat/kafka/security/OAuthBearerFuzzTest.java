package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.fuzz.FuzzTest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A client without a private key sends the input as its whole message, and as the header, claims and signature of a
 * JWT, separated by line feeds. No input may cause an exception or log in.
 */
class OAuthBearerFuzzTest extends FuzzTest {
    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedProcess process = scheduler.createProcess("broker");
    private final OAuthConfig config;
    private final SigningKeys keys;

    OAuthBearerFuzzTest() throws Exception {
        Path file = Files.createTempFile("keys", ".json");
        Files.writeString(
                file,
                new JWKSet(List.of(new ECKeyGenerator(Curve.P_256).generate(), new RSAKeyGenerator(2048).generate()))
                        .toString());
        config = new OAuthConfig(file.toUri(), 60_000, "issuer", Set.of("runflat"), 30, "sub");
        keys = new SigningKeys(config, process.createLoop("jwks"));
        scheduler.runForMs(10);
        Files.delete(file);
    }

    @Override
    protected List<byte[]> createSeeds() {
        String claims = "\n{\"iss\":\"issuer\",\"aud\":[\"runflat\"],\"sub\":\"admin\",\"exp\":99999999999}\n";
        return Stream.of(
                        "n,a=admin,\1auth=Bearer e30.e30.AA\1name=value\1\1",
                        "{\"alg\":\"none\"}" + claims,
                        "{\"alg\":\"ES256\",\"crit\":[\"b64\"],\"b64\":true}" + claims + "s".repeat(64),
                        "{\"alg\":\"PS256\",\"jwk\":{\"kty\":\"RSA\",\"n\":\"AQ\",\"e\":\"AQ\"}}" + claims
                                + "s".repeat(256),
                        "{\"alg\":\"RS256\",\"x5t#S256\":\"AA\",\"x5c\":[\"AA\"]}" + claims + "s".repeat(256),
                        "{\"alg\":\"RS256\"}\n{\"a\":" + "[".repeat(10_000) + "\ns")
                .map(seed -> seed.getBytes(UTF_8))
                .toList();
    }

    @Override
    protected void runInput(byte[] input) {
        String text = new String(input, UTF_8);
        String token = String.join(
                ".", text.lines().map(part -> Base64URL.encode(part).toString()).toList());
        for (String message : List.of(text, "n,,\1auth=Bearer " + token + "\1\1")) {
            assertThat(new OAuthBearerExchange(config, keys, process).evaluateToken(message, null))
                    .isNotInstanceOf(SaslStep.Success.class);
        }
    }
}
