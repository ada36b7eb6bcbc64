package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.CodeProbes;
import io.runflat.common.PendingRead;
import io.runflat.common.ReadRequester;
import io.runflat.common.ReadWaiters;
import io.runflat.common.RecordBatches;
import io.runflat.replication.protocol.RangeRequest.Purpose;
import io.runflat.replication.state.PeerBatchSource;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.storage.OffsetRange;
import io.runflat.transport.Transport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one shard's cold reads from its peers, without any access to the local disk. One request runs at a time, and
 * the responses are cached briefly, which bounds the memory at both ends.
 */
public final class PeerReadCache {
    private static final int MAX_SIZE_BYTES = 8 << 20;
    private static final int RESPONSE_BYTES = 1 << 20;
    private static final int MAX_QUEUED_COUNT = 1_024;
    private static final long RETENTION_MS = 1_000;

    /** Data is valid only within {@code leaderEpoch}, because a forced election reuses offsets. */
    private record Request(ReplicaState replica, int leaderEpoch, long offset) {
        Request(ReplicaState replica, long offset) {
            this(replica, replica.getInfo().leaderEpoch(), offset);
        }
    }

    private record Entry(Request request, PeerBatchSource.Result result, long expiryTimeMs) {}

    private final Ticker ticker;
    private final Transport transport;
    private final Consumer<ReplicaState> dataListener;
    private final Ticker.Task expiryTask;
    private final SequencedMap<Request, ReadWaiters> queuedRequests = new LinkedHashMap<>();
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long sizeBytes;
    private boolean requestRunning;

    /** Kept between the requests of one replica, since its peer reads ahead. */
    private @Nullable PeerBatchReader reader;

    public PeerReadCache(Ticker ticker, Transport transport, Consumer<ReplicaState> dataListener) {
        this.ticker = ticker;
        this.transport = transport;
        this.dataListener = dataListener;
        this.expiryTask = ticker.createTask(this::onTick);
    }

    /** {@code dataListener} runs once a peer has supplied the committed {@code offset}. */
    public void requestOffset(ReplicaState replica, long offset, ReadRequester requester) {
        long expectedBytes = Math.min(RESPONSE_BYTES, replica.getLog().getSizeBytes());
        PendingRead read = requester.admitRead(this, offset, (int) expectedBytes, 0);
        if (read != null && queuedRequests.size() < MAX_QUEUED_COUNT) {
            queuedRequests
                    .computeIfAbsent(new Request(replica, offset), _ -> new ReadWaiters())
                    .addRead(read);
            sendNextRequest();
        } else if (read != null) {
            read.endWait(PendingRead.State.FAILED);
        }
    }

    /**
     * Returns false if {@code offset} is not cached. The other parameters are those of
     * {@link io.runflat.storage.BatchReader#read}.
     */
    public boolean readBatches(
            ReplicaState replica,
            long offset,
            long endOffset,
            int maxBytes,
            boolean allowOversizedBatch,
            BatchSink sink) {
        Entry entry = entries.isEmpty() ? null : findEntry(new Request(replica, offset));
        if (entry == null) {
            return false;
        }
        CodeProbes.recordHit("replication.read_served_from_peer");
        ByteBuf batches = entry.result().batches();
        int readBytes = 0;
        long nextOffset = offset;
        for (int index = 0;
                index < batches.writerIndex() && nextOffset < endOffset;
                index += RecordBatches.getSize(batches, index)) {
            if (RecordBatches.getEndOffset(batches, index) <= offset) {
                continue;
            }
            int batchBytes = RecordBatches.getSize(batches, index);
            if (batchBytes > maxBytes - readBytes && !(allowOversizedBatch && readBytes == 0)) {
                break;
            }
            readBytes += batchBytes;
            nextOffset = Math.min(endOffset, RecordBatches.getEndOffset(batches, index));
            if (RecordBatches.isGap(batches, index)) {
                sink.acceptBatches(RecordBatches.clipGap(batches, index, offset, endOffset), 0, batchBytes, nextOffset);
            } else {
                sink.acceptBatches(batches, index, batchBytes, nextOffset);
            }
        }
        return true;
    }

    /** Returns whether a peer has just supplied the batch before {@code offset}, and so probably has the next too. */
    boolean endsAt(ReplicaState replica, long offset) {
        return findEntry(new Request(replica, offset - 1)) != null;
    }

    private @Nullable Entry findEntry(Request request) {
        for (Entry entry : entries) {
            if (entry.request().replica().equals(request.replica())
                    && entry.request().leaderEpoch() == request.leaderEpoch()
                    && entry.result().range().containsOffset(request.offset())) {
                return entry;
            }
        }
        return null;
    }

    private void sendNextRequest() {
        while (!requestRunning && !queuedRequests.isEmpty()) {
            Map.Entry<Request, ReadWaiters> next = queuedRequests.pollFirstEntry();
            Request request = next.getKey();
            boolean isCached = findEntry(request) != null;
            if (!isCached
                    && next.getValue().hasWaitingRead()
                    && !request.replica().getShard().areReadsStopped()) {
                sendRequest(request, next.getValue());
            } else {
                next.getValue().completeReads(isCached);
            }
        }
    }

    private void sendRequest(Request request, ReadWaiters waiters) {
        PeerBatchReader current = reader;
        if (current == null || !current.belongsTo(request.replica())) {
            closeReader();
            current = new PeerBatchReader(request.replica(), transport, Purpose.PROXIED_READ);
            reader = current;
        }
        requestRunning = true;
        current.readBatches(new OffsetRange(request.offset(), Long.MAX_VALUE), result -> {
            requestRunning = false;
            waiters.completeReads(result != null);
            if (result != null) {
                addEntry(new Entry(request, result, ticker.getTimeMs() + RETENTION_MS));
                dataListener.accept(request.replica());
            }
            expiryTask.activate();
            // The callback runs inline if no peer is eligible.
            request.replica().getShard().getLoop().execute(this::sendNextRequest);
        });
    }

    private void addEntry(Entry entry) {
        sizeBytes += entry.result().batches().writerIndex();
        while (sizeBytes > MAX_SIZE_BYTES && !entries.isEmpty()) {
            removeOldestEntry();
        }
        entries.add(entry);
    }

    private void removeOldestEntry() {
        ByteBuf batches = entries.remove().result().batches();
        sizeBytes -= batches.writerIndex();
        batches.release();
    }

    private boolean onTick() {
        while (!entries.isEmpty() && entries.getFirst().expiryTimeMs() <= ticker.getTimeMs()) {
            removeOldestEntry();
        }
        if (entries.isEmpty() && !requestRunning) {
            closeReader();
        }
        return !entries.isEmpty();
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
