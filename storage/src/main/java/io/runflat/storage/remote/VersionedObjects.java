package io.runflat.storage.remote;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value that changes, as the object with the highest key under a prefix. A key has the version, size and checksum. A
 * writer deletes only keys below one that it has read back, so no late request brings back an earlier value.
 */
public final class VersionedObjects {
    private static final Pattern NAME = Pattern.compile("\\d{19}-\\d{19}-(\\d{1,9})-([0-9a-f]{8})");

    /** Both parts are not negative, and {@code major} is compared first. */
    public record Version(long major, long minor) {}

    private VersionedObjects() {}

    /** Stores nothing in a store that is not the cluster's. Call it on a worker. */
    public static CompletableFuture<Void> storeVersion(
            StoreClient client, String prefix, Version version, byte[] value) {
        String key = prefix
                + String.format(
                        Locale.ROOT,
                        "%019d-%019d-%d-%08x",
                        version.major(),
                        version.minor(),
                        value.length,
                        computeChecksum(value));
        byte[] copy = new byte[value.length];
        return client.verifyIdentity()
                .thenCompose(_ -> client.putObject(key, ByteBuffer.wrap(value)))
                .thenCompose(_ -> client.readRange(key, 0, ByteBuffer.wrap(copy), ObjectStore.Priority.BACKGROUND))
                .thenCompose(_ -> {
                    if (!Arrays.equals(value, copy)) {
                        throw new CompletionException(new ObjectStoreException(
                                ObjectStoreException.Reason.CORRUPT,
                                key + " differs from the bytes that were uploaded"));
                    }
                    return client.listKeys(prefix, prefix);
                })
                .thenCompose(keys -> {
                    List<String> earlierKeys = keys.stream()
                            .filter(other -> other.compareTo(key) < 0)
                            .toList();
                    return earlierKeys.isEmpty()
                            ? CompletableFuture.completedFuture(null)
                            : client.deleteObjects(earlierKeys);
                });
    }

    /** Completes with null if there is no version, or if the latest one is damaged. */
    public static CompletableFuture<byte @Nullable []> loadLatest(StoreClient client, String prefix) {
        return client.verifyIdentity()
                .thenCompose(_ -> client.listKeys(prefix, prefix))
                .thenCompose(keys -> {
                    Matcher name = findLatestName(keys.stream()
                            .map(key -> key.substring(prefix.length()))
                            .toList());
                    if (name == null) {
                        return CompletableFuture.completedFuture(null);
                    }
                    byte[] value = new byte[Integer.parseInt(name.group(1))];
                    return client.readRange(
                                    prefix + name.group(), 0, ByteBuffer.wrap(value), ObjectStore.Priority.BACKGROUND)
                            .handle((_, failure) -> {
                                if (failure != null
                                        && !ObjectStoreException.unwrapFailure(failure)
                                                .isDamage()) {
                                    throw new CompletionException(ObjectStoreException.unwrapFailure(failure));
                                }
                                return failure == null && hasChecksum(name, value) ? value : null;
                            });
                });
    }

    /**
     * Returns null if there is no version.
     *
     * @throws MalformedDataException if the latest one is damaged
     */
    public static <T> @Nullable T readLatest(BucketReader bucket, String prefix, Function<ByteBuf, T> decoder)
            throws ObjectStoreException {
        for (Matcher name = findLatestName(bucket.listNames(prefix)); name != null; ) {
            String key = prefix + name.group();
            try {
                ByteBuf value = StoredObject.readRange(bucket, key, 0, Integer.parseInt(name.group(1)));
                checkFormat(hasChecksum(name, value.array()), "Object %s has a wrong checksum", key);
                return decoder.apply(value);
            } catch (MalformedDataException e) {
                // A cluster that still runs may have replaced it.
                name = findLatestName(bucket.listNames(prefix));
                if (name == null || (prefix + name.group()).compareTo(key) <= 0) {
                    throw e;
                }
            }
        }
        return null;
    }

    private static @Nullable Matcher findLatestName(List<String> names) {
        return names.reversed().stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .findFirst()
                .orElse(null);
    }

    private static boolean hasChecksum(Matcher name, byte[] value) {
        return computeChecksum(value) == Integer.parseUnsignedInt(name.group(2), 16);
    }

    private static int computeChecksum(byte[] value) {
        return Checksums.computeChecksum(0, ByteBuffer.wrap(value), 0, value.length);
    }
}
