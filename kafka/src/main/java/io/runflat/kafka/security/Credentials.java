package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The users of one image. Its methods may take milliseconds, so they must not run on an event loop. */
record Credentials(ClusterImage image, SecurityConfig.@Nullable BootstrapUser bootstrapUser) {
    /** Kafka's tools write a salt as a random number of this size in base 36. */
    private static final int SALT_BIT_COUNT = 130;

    /** Returns null if {@code user} cannot log in with {@code mechanism}. */
    @Nullable
    ScramCredential findCredential(String user, ScramMechanism mechanism) {
        if (bootstrapUser != null
                && bootstrapUser.name().equals(user)
                && findStoredMechanism(user).isEmpty()) {
            ScramCredential decoy = createDecoy(user, mechanism);
            return ScramKeys.deriveCredential(
                    mechanism, decoy.iterationCount(), decoy.salt(), bootstrapUser.password());
        }
        return findStoredCredential(user, mechanism);
    }

    /** Returns the salt and iteration count to show to a client. Neither they nor the time taken reveal if {@code user} exists. */
    ScramCredential getParameters(String user, ScramMechanism mechanism) {
        ScramCredential decoy = createDecoy(user, mechanism);
        return Objects.requireNonNullElse(findStoredCredential(user, mechanism), decoy);
    }

    /** Returns the mechanism of the user's newest credential, and the first of several that are equally new. */
    Optional<ScramMechanism> findStoredMechanism(String user) {
        return Arrays.stream(ScramMechanism.values())
                .filter(mechanism -> findStoredCredential(user, mechanism) != null)
                .sorted(Comparator.comparingLong(
                        mechanism -> -Objects.requireNonNull(findStoredCredential(user, mechanism))
                                .getRevision()))
                .findFirst();
    }

    private @Nullable ScramCredential findStoredCredential(String user, ScramMechanism mechanism) {
        return image.security().credentials().get(new ScramCredential.Key(user, mechanism));
    }

    /** The formation ID is random, the same on all brokers and unknown to clients, so the salt is stable and opaque. */
    private ScramCredential createDecoy(String user, ScramMechanism mechanism) {
        byte[] digest = ScramKeys.computeHmac(
                mechanism, Long.toString(image.formationId()).getBytes(UTF_8), user);
        String salt = new BigInteger(1, digest)
                .shiftRight(mechanism.getDigestBitCount() - SALT_BIT_COUNT)
                .toString(Character.MAX_RADIX);
        return new ScramCredential(
                findMostCommonIterationCount(mechanism), salt.getBytes(UTF_8), new byte[0], new byte[0]);
    }

    private int findMostCommonIterationCount(ScramMechanism mechanism) {
        return image.security().credentials().entrySet().stream()
                .filter(entry -> entry.getKey().mechanism() == mechanism)
                .collect(Collectors.groupingBy(
                        entry -> entry.getValue().iterationCount(), TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(ScramCredential.MIN_ITERATION_COUNT);
    }
}
