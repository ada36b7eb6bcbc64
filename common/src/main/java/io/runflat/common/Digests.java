package io.runflat.common;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** For comparisons of content in which a collision, also a chosen one, would lose data. */
public final class Digests {
    public static final int SHA_256_SIZE = 32;

    private Digests() {}

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK must provide SHA-256", e);
        }
    }
}
