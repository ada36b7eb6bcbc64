package io.runflat.lifecycle;

import io.runflat.metadata.ClusterImage;

/** A broker component that follows the metadata. */
public interface MetadataListener {
    /**
     * Called on the control event loop with ascending versions. The first image contains this incarnation's
     * registration, and all directories have started or failed by then.
     *
     * @param onApplied to run on any thread once the image is in effect
     */
    void applyImage(ClusterImage image, Runnable onApplied);

    /**
     * Called on the control event loop. Until {@code expiryNanos} on the monotonic clock, the applied images reflect
     * every admin request that has completed. They also have every decision from more than {@code durationNanos} before
     * that.
     */
    default void renewLease(long expiryNanos, long durationNanos) {}
}
