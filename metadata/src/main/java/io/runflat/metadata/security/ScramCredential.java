package io.runflat.metadata.security;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What RFC 5802 lets a server store. It verifies a password but does not suffice to log in.
 *
 * @param revision above that of the user's older credentials; null counts as 0
 * @param creationVersion the metadata version that added the credential, which a replacement keeps; null if a
 *     controller of an earlier release wrote it
 */
public record ScramCredential(
        int iterationCount,
        byte[] salt,
        byte[] storedKey,
        byte[] serverKey,
        @Nullable Long revision,
        @Nullable Long creationVersion) {
    public static final int MIN_ITERATION_COUNT = 4096;
    public static final int MAX_ITERATION_COUNT = 16_384;

    public ScramCredential(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
        this(iterationCount, salt, storedKey, serverKey, null, null);
    }

    public long getRevision() {
        return revision == null ? 0 : revision;
    }

    /** Returns this credential with a revision above that of {@code older}. */
    public ScramCredential withRevisionAfter(ScramCredential older) {
        return new ScramCredential(
                iterationCount, salt, storedKey, serverKey, older.getRevision() + 1, creationVersion);
    }

    public ScramCredential withCreationVersion(@Nullable Long version) {
        return new ScramCredential(iterationCount, salt, storedKey, serverKey, revision, version);
    }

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
