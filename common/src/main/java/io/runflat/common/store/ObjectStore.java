package io.runflat.common.store;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A store of immutable objects. All methods are thread-safe and never block. Each future completes on any thread, and
 * fails only with an {@link ObjectStoreException}. A write that has failed may still be applied at any later time.
 */
public interface ObjectStore {
    /** The most keys of one listing or deletion. */
    int MAX_KEY_COUNT = 1_000;

    /** Requests of different priorities never wait for each other. */
    enum Priority {
        /** A client waits for the result. */
        FOREGROUND,
        /** Small requests that show the store's state or keep the catalog current. */
        CONTROL,
        BACKGROUND
    }

    /** Atomically stores the remaining bytes of {@code data}, which must not change until the future completes. */
    CompletableFuture<Void> putObject(String key, ByteBuffer data, Priority priority);

    /**
     * Fills the remaining bytes of {@code target} from {@code position} of the object, and leaves the position of
     * {@code target} unchanged. The store does not access {@code target} after the future has completed.
     */
    CompletableFuture<Void> readRange(String key, long position, ByteBuffer target, Priority priority);

    /**
     * Returns, in ascending order, the first keys that start with {@code prefix} and follow {@code startAfterKey}. Only
     * an empty result ends a listing.
     *
     * @param prefix ends with a slash
     */
    CompletableFuture<List<String>> listKeys(String prefix, String startAfterKey);

    /** A key without an object is no error. */
    CompletableFuture<Void> deleteObjects(List<String> keys);
}
