package io.runflat.storage.remote;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.store.ObjectStore.Priority;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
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

    /** Limits what a key's name can make a broker allocate. A catalog of 500,000 partitions is far smaller. */
    private static final int MAX_LOADED_BYTES = 64 << 20;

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
        return client.verifyIdentity(Priority.CONTROL)
                .thenCompose(_ -> client.putObject(key, ByteBuffer.wrap(value), Priority.CONTROL))
                .thenCompose(_ -> client.readRange(key, 0, ByteBuffer.wrap(copy), Priority.CONTROL))
                .thenRun(() -> {
                    if (!Arrays.equals(value, copy)) {
                        throw new CompletionException(new ObjectStoreException(
                                ObjectStoreException.Reason.CORRUPT,
                                key + " differs from the bytes that were uploaded"));
                    }
                    deleteEarlierVersions(client, prefix, key);
                });
    }

    /** Deletes one page of keys. The client counts a failure, and the next version repeats the deletion. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private static void deleteEarlierVersions(StoreClient client, String prefix, String key) {
        client.listKeys(prefix, prefix).thenAccept(keys -> {
            List<String> earlierKeys =
                    keys.stream().filter(other -> other.compareTo(key) < 0).toList();
            if (!earlierKeys.isEmpty()) {
                client.deleteObjects(earlierKeys);
            }
        });
    }

    /**
     * The result is empty if there is no version, or if the latest one is damaged. {@code decoder} runs on a worker.
     */
    public static <T> CompletableFuture<Optional<T>> loadLatest(
            RemoteStorage storage, String prefix, Function<byte[], T> decoder) {
        return storage.client
                .verifyIdentity(Priority.CONTROL)
                .thenCompose(_ -> loadLatestAfter(storage, prefix, prefix, decoder));
    }

    private static <T> CompletableFuture<Optional<T>> loadLatestAfter(
            RemoteStorage storage, String prefix, String startAfterKey, Function<byte[], T> decoder) {
        return listLatestName(storage.client, prefix, startAfterKey).thenCompose(name -> {
            if (name.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            String key = prefix + name.get().group();
            return loadVersion(storage, key, name.get(), decoder).exceptionallyCompose(failure -> {
                if (!ObjectStoreException.unwrapFailure(failure).isDamage()) {
                    return CompletableFuture.failedFuture(failure);
                }
                // Another writer may have replaced it since the listing.
                return loadLatestAfter(storage, prefix, key, decoder);
            });
        });
    }

    /** Completes with -1 if there is no version. */
    public static CompletableFuture<Long> findLatestMajorVersion(StoreClient client, String prefix) {
        return listLatestName(client, prefix, prefix)
                .thenApply(name -> name.map(
                                latest -> Long.parseUnsignedLong(latest.group().split("-", -1)[0]))
                        .orElse(-1L));
    }

    private static CompletableFuture<Optional<Matcher>> listLatestName(
            StoreClient client, String prefix, String startAfterKey) {
        return client.listKeys(prefix, startAfterKey).thenCompose(keys -> {
            Optional<Matcher> latest = Optional.ofNullable(findLatestName(
                    keys.stream().map(key -> key.substring(prefix.length())).toList()));
            return keys.isEmpty()
                    ? CompletableFuture.completedFuture(latest)
                    : listLatestName(client, prefix, keys.getLast()).thenApply(later -> later.or(() -> latest));
        });
    }

    private static <T> CompletableFuture<Optional<T>> loadVersion(
            RemoteStorage storage, String key, Matcher name, Function<byte[], T> decoder) {
        int sizeBytes = Integer.parseInt(name.group(1));
        if (sizeBytes == 0 || sizeBytes > MAX_LOADED_BYTES) {
            return CompletableFuture.failedFuture(
                    reportCorruption(storage, key, "Its size of " + sizeBytes + " bytes is invalid"));
        }
        byte[] value = new byte[sizeBytes];
        return storage.client
                .readRange(key, 0, ByteBuffer.wrap(value), Priority.CONTROL)
                .thenApplyAsync(
                        _ -> {
                            try {
                                checkFormat(hasChecksum(name, value), "Its checksum is wrong");
                                return Optional.of(decoder.apply(value));
                            } catch (MalformedDataException e) {
                                throw new CompletionException(
                                        reportCorruption(storage, key, String.valueOf(e.getMessage())));
                            }
                        },
                        storage.workers);
    }

    private static ObjectStoreException reportCorruption(RemoteStorage storage, String key, String message) {
        var exception = new ObjectStoreException(ObjectStoreException.Reason.CORRUPT, message);
        storage.client.reportDamage(key, exception);
        return exception;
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
