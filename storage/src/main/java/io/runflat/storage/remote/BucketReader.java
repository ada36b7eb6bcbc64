package io.runflat.storage.remote;

import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The reads of an {@link ObjectStore} as blocking calls, for a tool that must change nothing. Thread-safe. */
public interface BucketReader {
    /** Fills the remaining bytes of {@code target}, and may change its position. */
    void readRange(String key, long position, ByteBuffer target) throws ObjectStoreException;

    List<String> listKeys(String prefix, String startAfterKey) throws ObjectStoreException;

    /** Returns all keys under {@code prefix} in ascending order, without it. */
    default List<String> listNames(String prefix) throws ObjectStoreException {
        List<String> names = new ArrayList<>();
        for (List<String> page = listKeys(prefix, prefix); !page.isEmpty(); page = listKeys(prefix, page.getLast())) {
            page.forEach(key -> names.add(key.substring(prefix.length())));
        }
        return names;
    }

    /** Returns the distinct path elements between {@code prefix} and the next slash. Some may have no object left. */
    List<String> listChildren(String prefix) throws ObjectStoreException;
}
