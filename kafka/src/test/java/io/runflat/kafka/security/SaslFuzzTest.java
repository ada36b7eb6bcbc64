package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.security.ScramMechanism;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * A client sends arbitrary tokens; the first selector chooses the mechanism. No token may cause an exception, and only
 * the right password may log in.
 */
class SaslFuzzTest extends FuzzTest {
    private static final String PASSWORD = "secret";
    private static final Credentials CREDENTIALS = new Credentials(
            ClusterImage.EMPTY, new SecurityConfig.BootstrapUser("admin", PASSWORD, null), new ParameterForms());
    private static final int PLAIN_SELECTOR = ScramMechanism.values().length;

    @Override
    protected List<byte[]> createSeeds() {
        List<byte[]> seeds = new ArrayList<>();
        seeds.add(FuzzMessage.encodeInput(createMessage(PLAIN_SELECTOR, "admin\0admin\0" + PASSWORD)));
        for (ScramMechanism mechanism : ScramMechanism.values()) {
            // Proofs of the right length in Base64 can decode to any of these sizes, or not at all.
            int digestBytes = mechanism.getDigestBitCount() / Byte.SIZE;
            List<String> proofs = new ArrayList<>(List.of("A".repeat(digestBytes / 3 * 4 + 1) + "=", "A=="));
            for (int size = digestBytes - 2; size <= digestBytes + 2; size++) {
                proofs.add(Base64.getEncoder().encodeToString(new byte[size]));
            }
            for (String proof : proofs) {
                seeds.add(FuzzMessage.encodeInput(
                        createMessage(mechanism.ordinal(), "n,,n=admin,r=client"),
                        createMessage(0, "c=biws,r=clientserver,p=" + proof)));
            }
        }
        return seeds;
    }

    @Override
    protected void runInput(byte[] input) {
        List<FuzzMessage> messages = FuzzMessage.decodeInput(input);
        int selector =
                messages.isEmpty() ? 0 : Math.floorMod(messages.getFirst().selector(), PLAIN_SELECTOR + 1);
        SaslExchange exchange = selector == PLAIN_SELECTOR
                ? new PlainExchange()
                : new ScramExchange(ScramMechanism.values()[selector], () -> "server");
        for (FuzzMessage message : messages) {
            String token = new String(message.payload(), UTF_8);
            SaslStep step = exchange.evaluateToken(token, CREDENTIALS);
            if (step instanceof SaslStep.Success success) {
                assertThat(success.user()).isEqualTo("admin");
                assertThat(token).endsWith("\0" + PASSWORD);
            }
            if (!(step instanceof SaslStep.Challenge)) {
                return;
            }
        }
    }

    private static FuzzMessage createMessage(int selector, String token) {
        return new FuzzMessage(selector, token.getBytes(UTF_8));
    }
}
