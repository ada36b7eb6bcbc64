package io.runflat.storage.remote;

import io.runflat.storage.ObjectKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The footers that a broker has used most recently. Thread-safe. */
final class FooterCache {
    /** A decoded footer takes about this many bytes of heap for each byte of its encoding. */
    private static final int HEAP_FACTOR = 3;

    private final long capacityBytes;
    private final SequencedMap<ObjectKey, Footer> footers = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private long sizeBytes;

    FooterCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    synchronized @Nullable Footer findFooter(ObjectKey key) {
        return footers.get(key);
    }

    synchronized void addFooter(Footer footer) {
        if (footers.put(footer.key(), footer) == null) {
            sizeBytes += footer.sizeBytes();
        }
        while (sizeBytes * HEAP_FACTOR > capacityBytes) {
            sizeBytes -= footers.pollFirstEntry().getValue().sizeBytes();
        }
    }
}
