package io.runflat.control.log;

/**
 * A metadata version with the ID of the {@link MetadataHistory.Branch} that produced it. Controllers that were restored
 * from old disks repeat versions with other contents, but on other branches.
 *
 * @param branchId {@link #NO_BRANCH_ID} for a version that was produced below cluster version 3
 */
public record VersionStamp(long version, int branchId) {
    public static final int NO_BRANCH_ID = 0;

    private static final int BRANCH_ID_BITS = 22;
    private static final long BRANCH_FLAG = 1L << 62;

    public static final int MAX_BRANCH_ID = (1 << BRANCH_ID_BITS) - 1;

    /** Reads a result of {@link #toStoredValue}, or the plain version that an earlier release stored. */
    public static VersionStamp fromStoredValue(long value) {
        return (value & BRANCH_FLAG) == 0
                ? new VersionStamp(value, NO_BRANCH_ID)
                : new VersionStamp((value ^ BRANCH_FLAG) >>> BRANCH_ID_BITS, (int) (value & MAX_BRANCH_ID));
    }

    /**
     * Returns the number that a data directory stores in each WAL frame: a flag, 40 bits of version, and the branch ID.
     * It increases with the version.
     */
    public long toStoredValue() {
        return branchId == NO_BRANCH_ID ? version : BRANCH_FLAG | (version << BRANCH_ID_BITS) | branchId;
    }
}
