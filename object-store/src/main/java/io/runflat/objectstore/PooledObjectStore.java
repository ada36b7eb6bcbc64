package io.runflat.objectstore;

import io.runflat.common.Clock;
import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the requests of a blocking store on separate thread pools for clients' reads, the catalog, uploads and garbage
 * collection. The callers' memory limits bound the queues. An idle store has no thread.
 */
public final class PooledObjectStore implements ObjectStore, AutoCloseable {
    private static final int READ_THREAD_COUNT = 32;
    private static final int CONTROL_THREAD_COUNT = 4;
    private static final int UPLOAD_THREAD_COUNT = 16;
    private static final int COLLECTION_THREAD_COUNT = 4;
    private static final long THREAD_IDLE_TIMEOUT_MS = 60_000;
    private static final long QUEUE_TIMEOUT_MS = 10_000;

    private interface Request<T> {
        T sendRequest() throws ObjectStoreException;
    }

    private interface Command {
        void sendRequest() throws ObjectStoreException;
    }

    private final BlockingObjectStore store;
    private final ExecutorService readPool = createThreadPool("remote-read-", READ_THREAD_COUNT);
    private final ExecutorService controlPool = createThreadPool("remote-control-", CONTROL_THREAD_COUNT);
    private final ExecutorService uploadPool = createThreadPool("remote-upload-", UPLOAD_THREAD_COUNT);
    private final ExecutorService collectionPool = createThreadPool("remote-collection-", COLLECTION_THREAD_COUNT);

    public PooledObjectStore(BlockingObjectStore store) {
        this.store = store;
    }

    /** Returns a pool whose threads end when they are idle. */
    public static ExecutorService createThreadPool(String namePrefix, int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                THREAD_IDLE_TIMEOUT_MS,
                TimeUnit.MILLISECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(namePrefix, 0).factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuffer data, Priority priority) {
        return submitCommand(selectPool(priority), () -> store.putObject(key, data.duplicate()));
    }

    @Override
    public CompletableFuture<Void> readRange(String key, long position, ByteBuffer target, Priority priority) {
        return submitCommand(selectPool(priority), () -> store.readRange(key, position, target.duplicate()));
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfterKey) {
        return submitRequest(collectionPool, () -> store.listKeys(prefix, startAfterKey));
    }

    @Override
    public CompletableFuture<Void> deleteObjects(List<String> keys) {
        return submitCommand(collectionPool, () -> store.deleteObjects(keys));
    }

    private ExecutorService selectPool(Priority priority) {
        return switch (priority) {
            case FOREGROUND -> readPool;
            case CONTROL -> controlPool;
            case BACKGROUND -> uploadPool;
        };
    }

    private static CompletableFuture<Void> submitCommand(ExecutorService pool, Command command) {
        return submitRequest(pool, () -> {
                    command.sendRequest();
                    return true;
                })
                .thenRun(() -> {});
    }

    /** Without the queue timeout, a stalled store would delay each request by the timeouts of all before it. */
    private static <T> CompletableFuture<T> submitRequest(ExecutorService pool, Request<T> request) {
        long deadlineMs = Clock.SYSTEM.getMonotonicMs() + QUEUE_TIMEOUT_MS;
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        if (Clock.SYSTEM.getMonotonicMs() > deadlineMs) {
                            throw new ObjectStoreException(
                                    ObjectStoreException.Reason.UNAVAILABLE,
                                    "The request has waited for over " + QUEUE_TIMEOUT_MS + " ms behind earlier ones");
                        }
                        return request.sendRequest();
                    } catch (ObjectStoreException e) {
                        throw new CompletionException(e);
                    }
                },
                pool);
    }

    @Override
    public void close() {
        List.of(readPool, controlPool, uploadPool, collectionPool).forEach(ExecutorService::shutdown);
        store.close();
    }
}
