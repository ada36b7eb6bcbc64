package io.runflat.testkit.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * A fuzz target. As a unit test it runs its seeds, a fixed sample of their mutations, and the inputs that once failed.
 * Those are the Base64 lines of the optional resource {@code <class name>.txt}. {@link JazzerDriver} runs it with
 * coverage guidance.
 */
public abstract class FuzzTest {
    private static final int MUTATION_COUNT = 100;
    private static final int MAX_CHANGED_BYTES = 3;

    /** Returns inputs that together reach every message or record type. */
    protected abstract List<byte[]> createSeeds() throws Exception;

    /** Throws if the product mishandles {@code input}. The result must depend on nothing else. */
    protected abstract void runInput(byte[] input) throws Exception;

    @Test
    final void handlesSeedsAndTheirMutations() throws Exception {
        List<byte[]> seeds = createSeeds();
        seeds.forEach(this::checkInput);
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < MUTATION_COUNT; index++) {
            byte[] input = seeds.get(random.nextInt(seeds.size())).clone();
            for (int count = random.nextInt(MAX_CHANGED_BYTES); count >= 0; count--) {
                input[random.nextInt(input.length)] = (byte) random.nextInt();
            }
            checkInput(input);
        }
    }

    @Test
    final void handlesEmptyAndRegressionInputs() throws IOException {
        checkInput(new byte[0]);
        try (InputStream resource = getClass().getResourceAsStream(getClass().getSimpleName() + ".txt")) {
            if (resource != null) {
                new String(resource.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> !line.isBlank() && !line.startsWith("#"))
                        .map(Base64.getDecoder()::decode)
                        .forEach(this::checkInput);
            }
        }
    }

    private void checkInput(byte[] input) {
        try {
            runInput(input.clone());
        } catch (Exception | AssertionError failure) {
            throw new AssertionError("Failed on input " + Base64.getEncoder().encodeToString(input), failure);
        }
    }
}
