package io.runflat.storage.file;

/** After each consecutive failure to compress, about twice as many attempts are skipped. Owned by one thread. */
public final class CompressionBackoff {
    private final int maxSkipCount;
    private int nextSkipCount;
    private int remainingSkipCount;

    public CompressionBackoff(int maxSkipCount) {
        this.maxSkipCount = maxSkipCount;
    }

    /** Returns whether this attempt is skipped, and counts it if so. */
    public boolean skipAttempt() {
        if (remainingSkipCount == 0) {
            return false;
        }
        remainingSkipCount--;
        return true;
    }

    public void recordAttempt(boolean succeeded) {
        remainingSkipCount = succeeded ? 0 : nextSkipCount;
        nextSkipCount = succeeded ? 0 : Math.min(2 * nextSkipCount + 1, maxSkipCount);
    }
}
