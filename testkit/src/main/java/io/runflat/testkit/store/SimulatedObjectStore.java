package io.runflat.testkit.store;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.common.store.ObjectStoreException.Reason;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An object store outside of every process. A write whose client has received a failure, or has crashed, may be applied
 * much later, as on a server that was paused.
 */
public final class SimulatedObjectStore {
    public static final long TIMEOUT_MS = 1_000;
    public static final long MAX_LATE_WRITE_DELAY_MS = 20_000;

    /** Small, so that listings have several pages. */
    private static final int MAX_PAGE_KEY_COUNT = 5;

    public enum Condition {
        HEALTHY,
        /** A third of the requests fail, time out, or return or store wrong bytes. */
        FLAKY,
        /** Every request times out. */
        STALLED,
        /** Every request fails at once. */
        DOWN
    }

    private final SimulationScheduler scheduler;
    private final RandomGenerator random;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private Condition condition = Condition.HEALTHY;
    private Consumer<String> deletionListener = _ -> {};
    private Predicate<String> isReadRejected = _ -> false;
    private boolean rejectsDeletions;
    private long maxLatencyMs = 30;
    private long readCount;
    private int pendingWriteCount;

    public SimulatedObjectStore(SimulationScheduler scheduler) {
        this.scheduler = scheduler;
        this.random = scheduler.createRandom();
    }

    public void setCondition(Condition value) {
        condition = value;
    }

    /** The store rejects the reads of each key that {@code predicate} accepts, as it does for archived objects. */
    public void rejectReads(Predicate<String> predicate) {
        isReadRejected = predicate;
    }

    public void rejectDeletions() {
        rejectsDeletions = true;
    }

    public void setMaxLatencyMs(long value) {
        maxLatencyMs = value;
    }

    /** {@code listener} receives the key of each existing object at the time at which it is deleted. */
    public void setDeletionListener(Consumer<String> listener) {
        deletionListener = listener;
    }

    /** A live view, through which a test can also damage objects. */
    public NavigableMap<String, byte[]> getObjects() {
        return objects;
    }

    public long getReadCount() {
        return readCount;
    }

    public boolean hasPendingWrites() {
        return pendingWriteCount > 0;
    }

    /** Returns a client whose futures complete in {@code process}. */
    public ObjectStore createClient(SimulatedProcess process) {
        return new Client(process.createLoop("object-store"));
    }

    private long drawLatencyMs() {
        return random.nextLong(1, maxLatencyMs + 1);
    }

    private boolean drawCorruption() {
        return condition == Condition.FLAKY && random.nextInt(10) == 0;
    }

    private byte[] flipBit(byte[] bytes) {
        byte[] copy = bytes.clone();
        copy[random.nextInt(copy.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return copy;
    }

    private interface Request<T> {
        @Nullable
        T applyRequest() throws ObjectStoreException;
    }

    private final class Client implements ObjectStore {
        private final EventLoop loop;

        Client(EventLoop loop) {
            this.loop = loop;
        }

        @Override
        public CompletableFuture<Void> putObject(String key, ByteBuffer data, Priority priority) {
            byte[] bytes = new byte[data.remaining()];
            data.duplicate().get(bytes);
            // A store never damages an object that it has: only a first write is lost or corrupted.
            return sendRequest(
                    /* isWrite= */ true, () -> {
                        if (objects.containsKey(key) || !drawCorruption()) {
                            objects.put(key, bytes);
                        } else if (random.nextBoolean()) {
                            objects.put(key, flipBit(bytes));
                        }
                        return null;
                    });
        }

        @Override
        public CompletableFuture<Void> readRange(String key, long position, ByteBuffer target, Priority priority) {
            readCount++;
            CompletableFuture<byte[]> response = sendRequest(
                    /* isWrite= */ false, () -> {
                        if (isReadRejected.test(key)) {
                            throw new ObjectStoreException(Reason.MISCONFIGURED, "The read is denied");
                        }
                        byte[] object = objects.get(key);
                        if (object == null || position > object.length - target.remaining()) {
                            throw new ObjectStoreException(Reason.NOT_FOUND, "No object has the key and the range");
                        }
                        byte[] bytes = Arrays.copyOfRange(object, (int) position, (int) position + target.remaining());
                        return drawCorruption() ? flipBit(bytes) : bytes;
                    });
            return response.thenAccept(bytes -> target.duplicate().put(bytes));
        }

        @Override
        public CompletableFuture<List<String>> listKeys(String prefix, String startAfterKey) {
            return sendRequest(
                    /* isWrite= */ false,
                    () -> objects.tailMap(prefix).keySet().stream()
                            .takeWhile(key -> key.startsWith(prefix))
                            .filter(key -> key.compareTo(startAfterKey) > 0)
                            .limit(MAX_PAGE_KEY_COUNT)
                            .toList());
        }

        @Override
        public CompletableFuture<Void> deleteObjects(List<String> keys) {
            return sendRequest(
                    /* isWrite= */ true, () -> {
                        if (rejectsDeletions) {
                            throw new ObjectStoreException(Reason.MISCONFIGURED, "The deletion is denied");
                        }
                        keys.stream().filter(objects::containsKey).forEach(deletionListener);
                        keys.forEach(objects::remove);
                        return null;
                    });
        }

        private <T> CompletableFuture<T> sendRequest(boolean isWrite, Request<T> request) {
            CompletableFuture<T> response = new CompletableFuture<>();
            Condition outcome = condition != Condition.FLAKY
                    ? condition
                    : switch (random.nextInt(8)) {
                        case 0 -> Condition.STALLED;
                        case 1 -> Condition.DOWN;
                        default -> Condition.HEALTHY;
                    };
            if (outcome == Condition.HEALTHY) {
                scheduleRequest(drawLatencyMs(), isWrite, request, response);
                return response;
            }
            if (isWrite && outcome == Condition.STALLED && random.nextInt(4) > 0) {
                CodeProbes.recordHit("simulator.late_store_write");
                long maxDelayMs = random.nextBoolean() ? 2 * TIMEOUT_MS : MAX_LATE_WRITE_DELAY_MS;
                scheduleRequest(random.nextLong(maxDelayMs), true, request, new CompletableFuture<>());
            }
            loop.scheduleMs(
                    outcome == Condition.STALLED ? TIMEOUT_MS : drawLatencyMs(),
                    () -> response.completeExceptionally(
                            new ObjectStoreException(Reason.UNAVAILABLE, "The store is " + outcome)));
            return response;
        }

        @SuppressWarnings("NullAway") // A future of Void completes with null.
        private <T> void scheduleRequest(
                long delayMs, boolean isWrite, Request<T> request, CompletableFuture<T> response) {
            pendingWriteCount += isWrite ? 1 : 0;
            scheduler.scheduleMs(delayMs, () -> {
                pendingWriteCount -= isWrite ? 1 : 0;
                try {
                    T result = request.applyRequest();
                    loop.execute(() -> response.complete(result));
                } catch (ObjectStoreException e) {
                    loop.execute(() -> response.completeExceptionally(e));
                }
            });
        }
    }
}
