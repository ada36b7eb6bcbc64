package io.runflat.common;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Identifies the contents of a data directory. A directory that may have lost synced data gets a new ID. */
public record DirectoryId(long value) {
    /** Recorded for a replica that was never in the ISR. */
    public static final DirectoryId NONE = new DirectoryId(0);

    /**
     * Recorded for a replica that was in the ISR but must be admitted again to count as intact. No directory has it.
     */
    public static final DirectoryId REVOKED = new DirectoryId(-1);

    public static DirectoryId generate(RandomGenerator random) {
        return new DirectoryId(random.nextLong(1, Long.MAX_VALUE));
    }

    // See PartitionId.equals.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DirectoryId id && value == id.value;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(value);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(value);
    }
}
