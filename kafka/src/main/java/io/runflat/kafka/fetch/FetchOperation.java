package io.runflat.kafka.fetch;

import io.runflat.common.Clock;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;

/**
 * One Fetch request. It moves from shard to shard, visiting only those with partitions to read, so one thread at a time
 * owns it and the byte limits are exact. After each pass it either passes its results to a {@link ResultVerifier}, or
 * parks in the session until a shard or the timer takes it.
 */
final class FetchOperation {
    /** Limits how long one response occupies an event loop. */
    static final int MAX_RESPONSE_BYTES = 8 << 20;

    /** The limit while response memory is exhausted, which keeps tail consumers moving. */
    static final int LOW_MEMORY_RESPONSE_BYTES = 64 * 1024;

    /** A worker applies a request, and builds a response, with more partitions than this. */
    static final int MAX_INLINE_PARTITION_COUNT = 2048;

    enum Timeout {
        NONE,
        /** Only a disk read can still delay the response. */
        MAX_WAIT,
        FINAL
    }

    private final FetchSession session;
    private final List<ShardReader> readers;
    private final FetchResponseBuilder response;
    private final ClientConnection connection;
    private final ClientMemoryBudget memory;
    private final RecordBuffer buffer;
    private final PartitionReader partitionReader;
    private final int minBytes;
    private final Clock clock;
    private final long arrivalNanos;

    /** Whether the response must have no records, because the client's quota has a deficit. */
    private final boolean isThrottled;

    private int maxBytes;
    private boolean failed;
    private boolean limited;
    private boolean diskReadPending;
    private volatile Timeout timeout = Timeout.NONE;

    FetchOperation(
            FetchRequestData data,
            FetchSession session,
            FetchResponseBuilder response,
            ClientConnection connection,
            ClientMemoryBudget memory,
            boolean isThrottled) {
        this.isThrottled = isThrottled;
        this.session = session;
        this.readers = session.getReaders();
        this.response = response;
        this.connection = connection;
        this.memory = memory;
        this.clock = connection.getShard().getLoop().getClock();
        this.arrivalNanos = clock.getMonotonicNanos();
        this.buffer = new RecordBuffer(connection.getChannel().alloc(), memory);
        this.partitionReader = new PartitionReader(buffer, session.getRackRouter());
        this.maxBytes = isThrottled ? 0 : Math.clamp(data.maxBytes(), 0, MAX_RESPONSE_BYTES);
        this.minBytes = Math.max(Math.min(data.minBytes(), maxBytes), 1);
        // Before the first pass, only unknown partitions have a result. An empty session has nothing to wait for.
        this.failed = !session.getVisitedPartitions().isEmpty()
                || session.getPartitions().isEmpty();
    }

    /** Called on the connection's loop. */
    void startReading() {
        int ownIndex = connection.getShard().getIndex();
        int firstIndex = ownIndex + session.getFirstShardIndex();
        connection.runOnShard(connection.getShard(), () -> continuePass(ownIndex, firstIndex, readers.size()));
    }

    /** Called on the loop of {@code shardIndex} by the thread that took this operation from the session. */
    void resumeOnShard(int shardIndex) {
        continuePass(shardIndex, shardIndex, readers.size());
    }

    /** Called on the connection's loop, at any time. */
    void advanceTimeout(Timeout reached) {
        if (reached.compareTo(timeout) <= 0) {
            return;
        }
        timeout = reached;
        if (session.getParkedOperation().compareAndSet(this, null)) {
            resumeOnShard(connection.getShard().getIndex());
        }
    }

    /** A full response lists every partition, so it needs their current offsets even when no more records fit. */
    boolean needsMorePartitions() {
        return hasCapacity() || !response.isIncremental();
    }

    private boolean hasCapacity() {
        if (memory.isExhausted()) {
            maxBytes = Math.min(maxBytes, LOW_MEMORY_RESPONSE_BYTES);
        }
        boolean full = buffer.getSizeBytes() > 0 && maxBytes - buffer.getSizeBytes() < RecordBatches.HEADER_SIZE;
        limited |= full;
        return !full;
    }

    /** Returns false if the partition has data but the byte limits admitted none of it. */
    boolean readPartition(Shard shard, FetchSessionPartition partition, @Nullable Partition replica) {
        partition.openResult(session.getVisitedPartitions());
        PartitionReader.Result result =
                partitionReader.readPartition(shard, partition, replica, maxBytes, allowsOversizedBatch());
        failed |= result == PartitionReader.Result.FAILED;
        limited |= result == PartitionReader.Result.LIMITED;
        diskReadPending |= result == PartitionReader.Result.PENDING;
        return result != PartitionReader.Result.LIMITED || partition.getRecordBytes() > 0;
    }

    /** Runs on the shard {@code currentIndex}. The pass covers {@code remainingCount} shards from {@code nextIndex}. */
    private void continuePass(int currentIndex, int nextIndex, int remainingCount) {
        for (int i = 0; i < remainingCount; i++) {
            int shardIndex = (nextIndex + i) % readers.size();
            ShardReader reader = readers.get(shardIndex);
            if (!reader.hasWork()) {
                continue;
            }
            if (shardIndex != currentIndex || !reader.readPartitions(this)) {
                int count = remainingCount - i;
                reader.getPassFlow().execute(() -> continuePass(shardIndex, shardIndex, count));
                return;
            }
        }
        finishPass(currentIndex);
    }

    private void finishPass(int currentIndex) {
        Timeout observed = timeout;
        if (isComplete(observed)) {
            if (limited) {
                session.rotateShards();
            }
            verifyResults(currentIndex);
            return;
        }
        // Once parked, another thread may own the operation, so only volatile and final fields are read.
        session.getParkedOperation().set(this);
        if ((timeout != observed || isAnyShardReady())
                && session.getParkedOperation().compareAndSet(this, null)) {
            readers.get(currentIndex).getFlow().execute(() -> resumeOnShard(currentIndex));
        }
    }

    /** A full response repeats the high watermarks of its idle partitions, so they are confirmed again. */
    private void verifyResults(int currentIndex) {
        Collection<FetchSessionPartition> partitions =
                response.isIncremental() ? session.getVisitedPartitions() : session.getPartitions();
        new ResultVerifier(
                        session,
                        partitions,
                        buffer.getSizeBytes() > 0,
                        clock,
                        arrivalNanos,
                        () -> response.sendResponse(session, buffer))
                .startRound(currentIndex);
    }

    /** Each connection could otherwise exceed the exhausted pool by one batch of any size. */
    private boolean allowsOversizedBatch() {
        return !isThrottled && memory.getUsedBytes() < 2 * memory.getLimitBytes();
    }

    private boolean isComplete(Timeout reached) {
        if (failed || limited || buffer.getSizeBytes() >= minBytes) {
            return true;
        }
        return switch (reached) {
            case NONE -> false;
            case MAX_WAIT -> buffer.getSizeBytes() > 0 || !diskReadPending;
            case FINAL -> true;
        };
    }

    private boolean isAnyShardReady() {
        for (ShardReader reader : readers) {
            if (reader.isReady()) {
                return true;
            }
        }
        return false;
    }
}
