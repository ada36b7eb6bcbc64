package io.runflat.metadata.security;

import java.util.Comparator;

/** What RFC 5802 lets a server store. It verifies a password but does not suffice to log in. */
public record ScramCredential(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    public static final int MIN_ITERATION_COUNT = 4096;
    public static final int MAX_ITERATION_COUNT = 16_384;

    /** A user has at most one credential per mechanism. */
    public record Key(String user, ScramMechanism mechanism) implements Comparable<Key> {
        private static final Comparator<Key> ORDER =
                Comparator.comparing(Key::user).thenComparing(Key::mechanism);

        @Override
        public int compareTo(Key other) {
            return ORDER.compare(this, other);
        }
    }
}
