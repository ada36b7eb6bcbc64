package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The key derivation of RFC 5802, section 3. */
public final class ScramKeys {
    private ScramKeys() {}

    public static ScramCredential createCredential(
            ScramMechanism mechanism, int iterationCount, byte[] salt, byte[] saltedPassword) {
        byte[] clientKey = computeHmac(mechanism, saltedPassword, "Client Key");
        return new ScramCredential(
                iterationCount,
                salt,
                computeHash(mechanism, clientKey),
                computeHmac(mechanism, saltedPassword, "Server Key"));
    }

    /** Takes milliseconds, so it must not run on an event loop. */
    static ScramCredential deriveCredential(
            ScramMechanism mechanism, int iterationCount, byte[] salt, String password) {
        int bitCount = mechanism.getDigestBitCount();
        try {
            byte[] saltedPassword = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA" + bitCount)
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterationCount, bitCount))
                    .getEncoded();
            return createCredential(mechanism, iterationCount, salt, saltedPassword);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static byte[] computeHmac(ScramMechanism mechanism, byte[] key, String message) {
        try {
            Mac mac = Mac.getInstance("HmacSHA" + mechanism.getDigestBitCount());
            mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
            return mac.doFinal(message.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static byte[] computeHash(ScramMechanism mechanism, byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-" + mechanism.getDigestBitCount())
                    .digest(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
