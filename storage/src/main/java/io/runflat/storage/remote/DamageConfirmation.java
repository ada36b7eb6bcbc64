package io.runflat.storage.remote;

import io.runflat.common.store.ObjectStoreException;

/** Counts the failed reads of one position, since a single wrong response must not cost its records. */
final class DamageConfirmation {
    private static final int REQUIRED_FAILURE_COUNT = 3;

    private long failedPosition = -1;
    private int failureCount;

    /** An archived or encrypted object is intact, so it is no loss. */
    static boolean isLoss(ObjectStoreException failure) {
        return failure.isDamage() && failure.getReason() != ObjectStoreException.Reason.UNREADABLE;
    }

    /** Records a failure, and returns whether enough consecutive ones have had this {@code position}. */
    boolean confirmLoss(long position) {
        failureCount = position == failedPosition ? failureCount + 1 : 1;
        failedPosition = position;
        return failureCount >= REQUIRED_FAILURE_COUNT;
    }
}
