package io.runflat.storage.remote;

import io.runflat.common.Clock;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.ObjectKey;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Sends a broker's requests to the object store, under the prefix of its cluster. Counts and logs their outcomes.
 * Thread-safe.
 */
public final class StoreClient {
    /** Followed by the ID of a deleted topic. */
    public static final String TOMBSTONE_PREFIX = "deleted/";

    private static final Logger LOG = LoggerFactory.getLogger(StoreClient.class);
    private static final long LOG_INTERVAL_MS = 10_000;
    private static final long READ_STALL_MS = 500;

    public enum Operation {
        PUT,
        GET,
        LIST,
        DELETE
    }

    private record Cluster(String prefix, @Nullable Long storeId) {}

    private final ObjectStore store;
    private final Clock clock;
    private final AtomicLongArray requestCounts = new AtomicLongArray(Operation.values().length);
    private final AtomicLongArray failureCounts = new AtomicLongArray(Operation.values().length);
    private final AtomicLongArray byteCounts = new AtomicLongArray(Operation.values().length);
    private final AtomicLong damageCount = new AtomicLong();
    private final Map<ObjectStoreException.Reason, Long> logTimesMs = new EnumMap<>(ObjectStoreException.Reason.class);
    private volatile @Nullable Cluster cluster;
    /** Those whose latest request has failed, which the next probe repeats. */
    private final Set<Operation> failingOperations = ConcurrentHashMap.newKeySet();

    /**
     * Only requests for the identity object change it, so that one object's or one operation's failure is not taken for
     * an outage.
     */
    private volatile boolean isAvailable = true;

    private int foregroundReadCount;

    /** When the last foreground read ended, or the first of the open ones started. */
    private long readProgressTimeMs;

    StoreClient(ObjectStore store, Clock clock) {
        this.store = store;
        this.clock = clock;
    }

    /** Requests fail until this is called. {@code storeId} is null while the metadata has none. */
    public void setCluster(String clusterId, long formationId, @Nullable Long storeId) {
        String name = clusterId.replaceAll("[^A-Za-z0-9_-]", "_");
        cluster = new Cluster(name + "/" + HexFormat.of().toHexDigits(formationId) + "/", storeId);
    }

    public static String formatTopicPrefix(TopicId topicId) {
        return topicId + "/";
    }

    public static String formatDataPrefix(PartitionId partitionId) {
        return formatTopicPrefix(partitionId.topicId()) + partitionId.index() + "/data/";
    }

    static String formatKey(PartitionId partitionId, ObjectKey key) {
        return formatDataPrefix(partitionId) + key.formatName();
    }

    public static String formatIdentityKey(long storeId) {
        return "identity/" + HexFormat.of().toHexDigits(storeId);
    }

    /** Continues on {@code loop}, where an unexpected exception ends the process. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static <T> void continueOnLoop(
            CompletableFuture<T> future,
            EventLoop loop,
            Consumer<T> onSuccess,
            Consumer<ObjectStoreException> onFailure) {
        future.whenComplete((value, failure) -> loop.execute(() -> {
            if (failure == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(ObjectStoreException.unwrapFailure(failure));
            }
        }));
    }

    /** Fails unless the store has the identity object that the metadata names. */
    public CompletableFuture<Void> verifyIdentity(ObjectStore.Priority priority) {
        Cluster current = cluster;
        if (current == null || current.storeId() == null) {
            return createUnknownClusterFailure();
        }
        String key = formatIdentityKey(current.storeId());
        return readMarker(key, priority).handle((_, failure) -> {
            ObjectStoreException exception = failure == null ? null : ObjectStoreException.unwrapFailure(failure);
            if (exception == null) {
                return null;
            }
            if (exception.getReason() == ObjectStoreException.Reason.NOT_FOUND) {
                isAvailable = false;
                exception = new ObjectStoreException(
                        ObjectStoreException.Reason.MISCONFIGURED,
                        "remote.storage.url does not name the store of the other brokers: it lacks " + current.prefix()
                                + key + ". This broker uploads and deletes nothing");
                logFailure(exception.getReason(), exception.getMessage());
            }
            throw new CompletionException(exception);
        });
    }

    /** Returns whether {@link #isAvailable} may be outdated. */
    public boolean needsProbe() {
        return !isAvailable || failingOperations.contains(Operation.GET) || failingOperations.contains(Operation.PUT);
    }

    /** Reads the identity object, and after a failed PUT also stores it again. Calls must not overlap. */
    public CompletableFuture<Void> probeStore() {
        Long storeId = Objects.requireNonNull(cluster).storeId();
        return verifyIdentity(ObjectStore.Priority.CONTROL)
                .thenCompose(_ -> storeId != null && failingOperations.contains(Operation.PUT)
                        ? putMarker(formatIdentityKey(storeId))
                        : CompletableFuture.completedFuture(null))
                .whenComplete((_, failure) -> isAvailable = failure == null);
    }

    /** Stores an object whose existence is its only content, and reads it back. */
    public CompletableFuture<Void> putMarker(String key) {
        return putObject(key, ByteBuffer.wrap(new byte[] {'\n'}), ObjectStore.Priority.CONTROL)
                .thenCompose(_ -> readMarker(key, ObjectStore.Priority.CONTROL));
    }

    private CompletableFuture<Void> readMarker(String key, ObjectStore.Priority priority) {
        return sendRead(key, 0, ByteBuffer.allocate(1), priority);
    }

    CompletableFuture<Void> putObject(String key, ByteBuffer data, ObjectStore.Priority priority) {
        return sendRequest(Operation.PUT, data.remaining(), prefix -> store.putObject(prefix + key, data, priority));
    }

    /** A rejection is the object's own failure if the store returns the identity object. */
    CompletableFuture<Void> readRange(String key, long position, ByteBuffer target, ObjectStore.Priority priority) {
        CompletableFuture<Void> read = sendRead(key, position, target, priority).exceptionallyCompose(failure -> {
            ObjectStoreException exception = ObjectStoreException.unwrapFailure(failure);
            if (exception.getReason() != ObjectStoreException.Reason.MISCONFIGURED) {
                return CompletableFuture.failedFuture(exception);
            }
            // The second attempt shows that the rejection did not end before the identity was read.
            return verifyIdentity(priority)
                    .thenCompose(_ ->
                            sendRead(key, position, target, priority).exceptionally(StoreClient::throwAsUnreadable));
        });
        if (priority != ObjectStore.Priority.FOREGROUND) {
            return read;
        }
        countForegroundReads(1);
        return read.whenComplete((_, _) -> countForegroundReads(-1));
    }

    private static Void throwAsUnreadable(Throwable failure) {
        ObjectStoreException exception = ObjectStoreException.unwrapFailure(failure);
        throw new CompletionException(
                exception.getReason() == ObjectStoreException.Reason.MISCONFIGURED
                        ? new ObjectStoreException(
                                ObjectStoreException.Reason.UNREADABLE,
                                String.valueOf(exception.getMessage()),
                                exception)
                        : exception);
    }

    private CompletableFuture<Void> sendRead(
            String key, long position, ByteBuffer target, ObjectStore.Priority priority) {
        return sendRequest(
                Operation.GET, target.remaining(), prefix -> store.readRange(prefix + key, position, target, priority));
    }

    private synchronized void countForegroundReads(int addedCount) {
        if (addedCount < 0 || foregroundReadCount == 0) {
            readProgressTimeMs = clock.getMonotonicMs();
        }
        foregroundReadCount += addedCount;
    }

    synchronized boolean isReadStalled() {
        return foregroundReadCount > 0 && clock.getMonotonicMs() - readProgressTimeMs >= READ_STALL_MS;
    }

    /** See {@link ObjectStore#listKeys}. */
    public CompletableFuture<List<String>> listKeys(String keyPrefix, String startAfterKey) {
        return sendRequest(
                Operation.LIST,
                0,
                prefix -> store.listKeys(prefix + keyPrefix, prefix + startAfterKey)
                        .thenApply(keys -> keys.stream()
                                .map(key -> key.substring(prefix.length()))
                                .toList()));
    }

    public CompletableFuture<Void> deleteObjects(List<String> keys) {
        return sendRequest(
                Operation.DELETE,
                0,
                prefix -> store.deleteObjects(
                        keys.stream().map(key -> prefix + key).toList()));
    }

    private <T> CompletableFuture<T> sendRequest(
            Operation operation, long sizeBytes, Function<String, CompletableFuture<T>> request) {
        Cluster current = cluster;
        if (current == null) {
            return createUnknownClusterFailure();
        }
        requestCounts.incrementAndGet(operation.ordinal());
        return request.apply(current.prefix()).whenComplete((_, failure) -> {
            if (failure == null) {
                byteCounts.addAndGet(operation.ordinal(), sizeBytes);
                failingOperations.remove(operation);
                return;
            }
            failureCounts.incrementAndGet(operation.ordinal());
            ObjectStoreException exception = ObjectStoreException.unwrapFailure(failure);
            if (!exception.isDamage()) {
                failingOperations.add(operation);
                logFailure(
                        exception.getReason(),
                        "A " + operation + " request to the object store failed: " + exception.getMessage());
            }
        });
    }

    private static <T> CompletableFuture<T> createUnknownClusterFailure() {
        return CompletableFuture.failedFuture(new ObjectStoreException(
                ObjectStoreException.Reason.UNAVAILABLE, "The metadata names no object store yet"));
    }

    /** For an object that a manifest lists and that the log start has not passed. */
    public void reportDamage(String key, ObjectStoreException exception) {
        CodeProbes.recordHit("storage.remote_object_damaged");
        damageCount.incrementAndGet();
        logFailure(
                exception.getReason(),
                "Object " + key + " is missing, corrupt or unreadable, and is not served: " + exception.getMessage());
    }

    private synchronized void logFailure(ObjectStoreException.Reason reason, @Nullable String message) {
        long nowMs = clock.getMonotonicMs();
        Long lastTimeMs = logTimesMs.get(reason);
        if (lastTimeMs == null || nowMs - lastTimeMs >= LOG_INTERVAL_MS) {
            logTimesMs.put(reason, nowMs);
            LOG.atLevel(reason == ObjectStoreException.Reason.UNAVAILABLE ? Level.WARN : Level.ERROR)
                    .log("{}", message);
        }
    }

    /** Whether the latest probe has succeeded, so that the store responds and is the cluster's. */
    public boolean isAvailable() {
        return isAvailable;
    }

    public long getRequestCount(Operation operation) {
        return requestCounts.get(operation.ordinal());
    }

    public long getFailureCount(Operation operation) {
        return failureCounts.get(operation.ordinal());
    }

    public long getByteCount(Operation operation) {
        return byteCounts.get(operation.ordinal());
    }

    public long getDamageCount() {
        return damageCount.get();
    }
}
