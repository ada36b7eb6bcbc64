package io.runflat.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ReadRequester;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AbortLookup;
import io.runflat.replication.AppendTimes;
import io.runflat.replication.Confirmation;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.ReadBounds;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ProducerSummary;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.TransactionHistory;
import io.runflat.storage.history.TransactionTable;
import io.runflat.testkit.SimulatedEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A replica over a list of batches. Tests set its state directly, and a subclass decides how appends commit. */
public abstract class InMemoryPartition implements Partition {
    public final List<ByteBuf> batches;
    public final List<Runnable> listeners = new ArrayList<>();
    public final TransactionTable transactions = new TransactionTable();
    public final List<Long> abortedProducerIds = new ArrayList<>();
    public ReadStatus readStatus = ReadStatus.OK;
    public OffsetRange lostRange;
    public DirectoryId directoryId = DirectoryId.NONE;
    public boolean epochMarkerCommitted = true;
    public boolean leadershipConfirmed = true;

    /** Whether the followers answer. A replaced leader gets no response, and keeps its lease for a while. */
    public boolean followersRespond = true;

    public boolean leadershipExpected;
    public boolean lookupsStalled;
    public final List<Runnable> stalledLookups = new ArrayList<>();
    public boolean closed;
    public long startOffset;
    public int accessCount;
    public int readCount;

    protected final int brokerId;
    protected final EventLoop loop;
    protected long highWatermark;
    protected final AppendTimes appendTimes = new AppendTimes();
    private final PartitionId id;
    private final long openTimeNanos;

    protected InMemoryPartition(PartitionId id, int brokerId, EventLoop loop, List<ByteBuf> batches) {
        this.id = id;
        this.brokerId = brokerId;
        this.loop = loop;
        this.openTimeNanos = loop.getClock().getMonotonicNanos();
        this.batches = batches;
    }

    public void notifyListeners() {
        loop.execute(() -> List.copyOf(listeners).forEach(Runnable::run));
    }

    @Override
    public long getOpenTimeNanos() {
        return openTimeNanos;
    }

    @Override
    public long findEndOffsetBetween(long fromNanos, long toNanos) {
        return appendTimes.findEndOffsetBetween(this, fromNanos, toNanos);
    }

    protected boolean isLeader() {
        return getInfo().leader() == brokerId;
    }

    /** Passes consecutive batches to {@code sink}, which must accept them in one call or in several. */
    protected abstract void deliverBatches(List<ByteBuf> selected, BatchSink sink);

    @Override
    public PartitionError checkLeader(int leaderEpoch) {
        accessCount++;
        if (leaderEpoch != ANY_EPOCH && leaderEpoch != getInfo().leaderEpoch()) {
            return leaderEpoch < getInfo().leaderEpoch()
                    ? PartitionError.FENCED_LEADER_EPOCH
                    : PartitionError.UNKNOWN_LEADER_EPOCH;
        }
        return isLeader() ? PartitionError.NONE : PartitionError.NOT_LEADER_OR_FOLLOWER;
    }

    @Override
    public boolean isLeadershipConfirmed() {
        return isLeader() && leadershipConfirmed;
    }

    @Override
    public boolean confirmLeadershipAfter(long timeNanos) {
        return isLeadershipConfirmed() && followersRespond;
    }

    @Override
    public void awaitConfirmation(long timeNanos, long timeoutMs, Consumer<Confirmation> callback) {
        awaitCondition(() -> confirmLeadershipAfter(timeNanos), timeoutMs, callback);
    }

    @Override
    public boolean confirmHighWatermarkAt(long timeNanos) {
        return confirmLeadershipAfter(timeNanos);
    }

    @Override
    public void awaitHighWatermarkAt(long timeNanos, long timeoutMs, Consumer<Confirmation> callback) {
        awaitCondition(() -> confirmHighWatermarkAt(timeNanos), timeoutMs, callback);
    }

    private void awaitCondition(BooleanSupplier isConfirmed, long timeoutMs, Consumer<Confirmation> callback) {
        checkThread();
        int leaderEpoch = getInfo().leaderEpoch();
        ConfirmationPoll.awaitCondition(
                loop,
                timeoutMs,
                () -> {
                    if (closed || getInfo() == null || getInfo().leaderEpoch() != leaderEpoch) {
                        return Confirmation.ROLE_CHANGED;
                    }
                    return isConfirmed.getAsBoolean() ? Confirmation.CONFIRMED : null;
                },
                callback);
    }

    @Override
    public ReadBounds getReadBounds() {
        ReadBounds bounds = new ReadBounds(
                isLeader() ? getCommittedLogStartOffset() : startOffset, highWatermark, getStableOffset());
        return isLeader() && !epochMarkerCommitted ? bounds.removeHighWatermark() : bounds;
    }

    @Override
    public List<ProducerSummary> listProducers() {
        return List.of();
    }

    @Override
    public AbortLookup lookUpAborts(long offset, ReadRequester requester) {
        return AbortLookup.createWithoutScan(getTransactionHistory(), offset);
    }

    @Override
    public TransactionHistory getTransactionHistory() {
        transactions.advanceCommittedOffset(highWatermark);
        return transactions;
    }

    @Override
    public void requestAbort(long producerId) {
        abortedProducerIds.add(producerId);
    }

    @Override
    public long getCommittedLogStartOffset() {
        return startOffset;
    }

    @Override
    public void recordLogStartWait() {}

    @Override
    public boolean isEpochMarkerCommitted() {
        return isLeader() && epochMarkerCommitted;
    }

    @Override
    public long getLogEndOffset() {
        return batches.isEmpty() ? 0 : RecordBatches.getEndOffset(batches.getLast(), 0);
    }

    @Override
    public ReadStatus read(long offset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        checkThread();
        assertThat(offset).isGreaterThanOrEqualTo(startOffset);
        if (readStatus != ReadStatus.OK) {
            return readStatus;
        }
        OffsetRange lost = findLostRange(offset);
        if (lost != null && lost.containsOffset(offset)) {
            return ReadStatus.LOST;
        }
        long limitOffset = lost == null ? highWatermark : lost.startOffset();
        readCount++;
        List<ByteBuf> selected = new ArrayList<>();
        int totalBytes = 0;
        for (ByteBuf batch : batches) {
            long endOffset = RecordBatches.getEndOffset(batch, 0);
            if (endOffset > offset && endOffset <= limitOffset) {
                totalBytes += batch.readableBytes();
                if (totalBytes > maxBytes && !(allowOversizedBatch && selected.isEmpty())) {
                    break;
                }
                selected.add(batch);
            }
        }
        if (!selected.isEmpty()) {
            deliverBatches(selected, sink);
        }
        return ReadStatus.OK;
    }

    @Override
    public OffsetRange findLostRange(long offset) {
        return lostRange != null && lostRange.endOffset() > Math.max(offset, startOffset) ? lostRange : null;
    }

    @Override
    public PartitionId getId() {
        return id;
    }

    @Override
    public DirectoryId getDirectoryId() {
        return directoryId;
    }

    @Override
    public boolean isLeadershipExpected() {
        return leadershipExpected;
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public long getLogStartOffset() {
        return startOffset;
    }

    @Override
    public long getHighWatermark() {
        return highWatermark;
    }

    @Override
    public long countMissingOffsets() {
        return 0;
    }

    @Override
    public long getSizeBytes() {
        return batches.stream().mapToLong(ByteBuf::readableBytes).sum();
    }

    @Override
    public void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback) {
        BatchLookup result = batches.stream()
                .filter(batch -> RecordBatches.getEndOffset(batch, 0) > fromOffset)
                .filter(batch -> RecordBatches.getMaxTimestamp(batch, 0) >= timestampMs)
                .<BatchLookup>map(batch -> new BatchLookup.Found(batch.array()))
                .findFirst()
                .orElseGet(BatchLookup.NotFound::new);
        if (lookupsStalled) {
            stalledLookups.add(() -> loop.execute(() -> callback.accept(result)));
        } else {
            loop.execute(() -> callback.accept(result));
        }
    }

    @Override
    public void findBatchWithMaxTimestamp(long fromOffset, Consumer<BatchLookup> callback) {
        long maxTimestamp = batches.stream()
                .filter(batch -> RecordBatches.getEndOffset(batch, 0) > fromOffset)
                .mapToLong(batch -> RecordBatches.getMaxTimestamp(batch, 0))
                .max()
                .orElse(0);
        findBatchByTimestamp(maxTimestamp, fromOffset, callback);
    }

    @Override
    public void addListener(Runnable listener) {
        checkThread();
        listeners.add(listener);
    }

    @Override
    public void removeListener(Runnable listener) {
        checkThread();
        listeners.remove(listener);
    }

    /** The test's own thread, which is in no loop, stands for the loop of the connection. */
    protected void checkThread() {
        EventLoop current = SimulatedEventLoop.getCurrent();
        if (current != null && !current.equals(loop)) {
            throw new AssertionError("Partition of " + loop + " is accessed on " + current);
        }
    }

    @Override
    public boolean canServeFollowerReads(String clientRack) {
        return false;
    }

    @Override
    public boolean delegateReads(int brokerId) {
        return false;
    }
}
