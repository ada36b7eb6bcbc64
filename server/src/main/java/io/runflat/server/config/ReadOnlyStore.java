package io.runflat.server.config;

import io.runflat.common.store.ObjectStoreException;
import io.runflat.objectstore.BlockingObjectStore;
import io.runflat.storage.remote.BucketReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** The object store that a properties file names, for a command. */
public final class ReadOnlyStore implements BucketReader, AutoCloseable {
    private final BlockingObjectStore store;

    /**
     * Ignores all entries but those of {@code remote.storage}, so that a broker's file will do.
     *
     * @throws ConfigException unless they name a store
     */
    public ReadOnlyStore(Map<String, String> entries) {
        BlockingObjectStore named = RemoteStoreSettings.createStore(
                SettingValues.selectEntries(entries, RemoteStoreSettings.getAllSettings()));
        if (named == null) {
            throw new ConfigException("Missing " + RemoteStoreSettings.URL.name());
        }
        store = named;
    }

    @Override
    public void readRange(String key, long position, ByteBuffer target) throws ObjectStoreException {
        store.readRange(key, position, target);
    }

    @Override
    public List<String> listKeys(String prefix, String startAfterKey) throws ObjectStoreException {
        return store.listKeys(prefix, startAfterKey);
    }

    @Override
    public List<String> listChildren(String prefix) throws ObjectStoreException {
        return store.listChildren(prefix);
    }

    @Override
    public void close() {
        store.close();
    }
}
