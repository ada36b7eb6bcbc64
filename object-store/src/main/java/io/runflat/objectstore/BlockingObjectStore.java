package io.runflat.objectstore;

import io.runflat.common.store.ObjectStoreException;
import java.nio.ByteBuffer;
import java.util.List;

/** The operations of an {@link io.runflat.common.store.ObjectStore}, as thread-safe blocking calls. */
public interface BlockingObjectStore extends AutoCloseable {
    void putObject(String key, ByteBuffer data) throws ObjectStoreException;

    void readRange(String key, long position, ByteBuffer target) throws ObjectStoreException;

    List<String> listKeys(String prefix, String startAfterKey) throws ObjectStoreException;

    /** Returns the distinct path elements between {@code prefix} and the next slash. Some may have no object left. */
    List<String> listChildren(String prefix) throws ObjectStoreException;

    void deleteObjects(List<String> keys) throws ObjectStoreException;

    @Override
    void close();
}
