package io.runflat.kafka.restore;

import io.runflat.common.Clock;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.remote.BucketReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeats the requests that fail because the store is unavailable. Such a failure never counts as damage. */
final class RetryingBucket implements BucketReader {
    private static final long TIMEOUT_MS = 60_000;
    private static final long RETRY_DELAY_MS = 2_000;

    private interface Request<T> {
        T sendRequest() throws ObjectStoreException;
    }

    private final BucketReader bucket;
    private final Consumer<String> progress;
    private volatile @Nullable String readableKey;

    RetryingBucket(BucketReader bucket, Consumer<String> progress) {
        this.bucket = bucket;
        this.progress = progress;
    }

    /** A rejection is the object's own failure if the store still returns another one. */
    @Override
    public void readRange(String key, long position, ByteBuffer target) throws ObjectStoreException {
        try {
            repeatRead(key, position, target);
            readableKey = key;
        } catch (ObjectStoreException e) {
            String otherKey = readableKey;
            if (e.getReason() != ObjectStoreException.Reason.MISCONFIGURED || otherKey == null) {
                throw e;
            }
            repeatRead(otherKey, 0, ByteBuffer.allocate(1));
            readRejectedRange(key, position, target);
        }
    }

    /** The second attempt shows that the rejection did not end before the other object was read. */
    private void readRejectedRange(String key, long position, ByteBuffer target) throws ObjectStoreException {
        try {
            repeatRead(key, position, target);
        } catch (ObjectStoreException e) {
            if (e.getReason() != ObjectStoreException.Reason.MISCONFIGURED) {
                throw e;
            }
            progress.accept("The store refuses to return " + key + ": " + e.getMessage());
            throw new ObjectStoreException(ObjectStoreException.Reason.UNREADABLE, String.valueOf(e.getMessage()), e);
        }
    }

    private void repeatRead(String key, long position, ByteBuffer target) throws ObjectStoreException {
        repeatRequest(() -> {
            bucket.readRange(key, position, target.duplicate());
            return target;
        });
    }

    @Override
    public List<String> listKeys(String prefix, String startAfterKey) throws ObjectStoreException {
        return repeatRequest(() -> bucket.listKeys(prefix, startAfterKey));
    }

    @Override
    public List<String> listChildren(String prefix) throws ObjectStoreException {
        return repeatRequest(() -> bucket.listChildren(prefix));
    }

    private <T> T repeatRequest(Request<T> request) throws ObjectStoreException {
        long deadlineMs = Clock.SYSTEM.getMonotonicMs() + TIMEOUT_MS;
        while (true) {
            try {
                return request.sendRequest();
            } catch (ObjectStoreException e) {
                if (e.getReason() != ObjectStoreException.Reason.UNAVAILABLE
                        || Clock.SYSTEM.getMonotonicMs() >= deadlineMs) {
                    throw e;
                }
                progress.accept("Retrying: " + e.getMessage());
                try {
                    Thread.sleep(RETRY_DELAY_MS);
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw e;
                }
            }
        }
    }
}
