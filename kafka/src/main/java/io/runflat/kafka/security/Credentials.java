package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The users of one image. Its methods may take milliseconds, so they must not run on an event loop. */
record Credentials(ClusterImage image, SecurityConfig.@Nullable BootstrapUser bootstrapUser, ParameterForms forms) {
    /** Kafka's tools write a salt as a random number of this size in base 36. */
    private static final int SALT_BIT_COUNT = 130;

    /** Returns null if {@code user} cannot log in with {@code mechanism}. */
    @Nullable
    ScramCredential findCredential(String user, ScramMechanism mechanism) {
        if (bootstrapUser != null
                && bootstrapUser.name().equals(user)
                && bootstrapUser.isAllowedBy(image.security())
                && findStoredMechanism(user).isEmpty()) {
            ScramCredential decoy = createDecoy(user, mechanism);
            return ScramKeys.deriveCredential(
                    mechanism, decoy.iterationCount(), decoy.salt(), bootstrapUser.password());
        }
        return findStoredCredential(user, mechanism);
    }

    /** Returns the result of a correct password. */
    SaslStep.Success createSuccess(byte[] token, String user, ScramMechanism mechanism) {
        ScramCredential stored = findStoredCredential(user, mechanism);
        return new SaslStep.Success(
                token,
                user,
                new Login(
                        new ScramCredential.Key(user, mechanism),
                        stored == null,
                        stored == null ? null : stored.creationVersion()),
                Long.MAX_VALUE);
    }

    /**
     * Returns the salt and iteration count to show to a client. Neither they nor the time taken reveal if {@code user}
     * exists.
     */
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

    /** Each name has the parameters' form of some stored credential, so that no form proves that a user exists. */
    private ScramCredential createDecoy(String user, ScramMechanism mechanism) {
        byte[] userHash = computeSecretHash(mechanism, user);
        long seed = ByteBuffer.wrap(ScramKeys.computeHmac(mechanism, userHash, "form"))
                .getLong();
        ParameterForms.Form form = forms.chooseForm(image.security().credentials(), mechanism, seed);
        return new ScramCredential(
                form.iterationCount(), createSalt(userHash, mechanism, form), new byte[0], new byte[0]);
    }

    private static byte[] createSalt(byte[] userHash, ScramMechanism mechanism, ParameterForms.Form form) {
        if (form.saltBytes() == ParameterForms.Form.TEXT_SALT) {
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

    /**
     * The formation ID is random, the same on all brokers and unknown to clients, so the result is stable and opaque.
     */
    private byte[] computeSecretHash(ScramMechanism mechanism, String text) {
        return ScramKeys.computeHmac(
                mechanism, Long.toString(image.formationId()).getBytes(UTF_8), text);
    }
}
