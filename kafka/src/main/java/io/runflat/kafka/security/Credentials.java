package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The users of one image. Its methods may take milliseconds, so they must not run on an event loop. */
record Credentials(ClusterImage image, SecurityConfig.@Nullable BootstrapUser bootstrapUser) {
    /** Kafka's tools write a salt as a random number of this size in base 36. */
    private static final int SALT_BIT_COUNT = 130;

    /** What a challenge shows of a credential, besides random bits. */
    private record ParameterForm(int iterationCount, int saltBytes) {
        /** As {@code saltBytes}, a salt of Kafka's tools, whose length varies. */
        static final int TEXT_SALT = 0;

        private static final Pattern TEXT_SALT_PATTERN = Pattern.compile("[0-9a-z]{20,26}");

        static ParameterForm classifyCredential(ScramCredential credential) {
            byte[] salt = credential.salt();
            boolean isText =
                    TEXT_SALT_PATTERN.matcher(new String(salt, US_ASCII)).matches();
            return new ParameterForm(credential.iterationCount(), isText ? TEXT_SALT : salt.length);
        }
    }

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

    /**
     * Each name has the parameters' form of some stored credential, so that no form proves that a user exists. The form
     * with the highest hash is chosen, which changes for few names when another form appears.
     */
    private ScramCredential createDecoy(String user, ScramMechanism mechanism) {
        byte[] userHash = computeSecretHash(mechanism, user);
        ParameterForm form = image.security().credentials().entrySet().stream()
                .filter(entry -> entry.getKey().mechanism() == mechanism)
                .map(entry -> ParameterForm.classifyCredential(entry.getValue()))
                .distinct()
                .max(Comparator.comparing(candidate -> new BigInteger(ScramKeys.computeHmac(
                        mechanism, userHash, candidate.iterationCount() + "," + candidate.saltBytes()))))
                .orElse(new ParameterForm(ScramCredential.MIN_ITERATION_COUNT, ParameterForm.TEXT_SALT));
        return new ScramCredential(
                form.iterationCount(), createSalt(userHash, mechanism, form), new byte[0], new byte[0]);
    }

    private static byte[] createSalt(byte[] userHash, ScramMechanism mechanism, ParameterForm form) {
        if (form.saltBytes() == ParameterForm.TEXT_SALT) {
            return new BigInteger(1, userHash)
                    .shiftRight(mechanism.getDigestBitCount() - SALT_BIT_COUNT)
                    .toString(Character.MAX_RADIX)
                    .getBytes(UTF_8);
        }
        ByteArrayOutputStream salt = new ByteArrayOutputStream();
        while (salt.size() < form.saltBytes()) {
            salt.writeBytes(ScramKeys.computeHmac(mechanism, userHash, "salt" + salt.size()));
        }
        return Arrays.copyOf(salt.toByteArray(), form.saltBytes());
    }

    /** The formation ID is random, the same on all brokers and unknown to clients, so the result is stable and opaque. */
    private byte[] computeSecretHash(ScramMechanism mechanism, String text) {
        return ScramKeys.computeHmac(
                mechanism, Long.toString(image.formationId()).getBytes(UTF_8), text);
    }
}
