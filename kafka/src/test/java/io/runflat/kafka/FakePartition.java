package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.BatchSink;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shard;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.ReadStatus;
import io.runflat.testkit.SimulatedEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** An in-memory replica whose state a test sets directly. */
final class FakePartition implements Partition, EpochHistory {
    final List<ByteBuf> batches = new ArrayList<>();
    final List<Runnable> listeners = new ArrayList<>();
    final NavigableMap<Integer, Long> epochStartOffsets = new TreeMap<>(Map.of(TestBroker.LEADER_EPOCH, 0L));
    PartitionError appendError = PartitionError.NONE;
    ReadStatus readStatus = ReadStatus.OK;
    boolean autoCommit = true;
    boolean markerCommitted = true;
    boolean leadershipConfirmed = true;
    boolean leadershipExpected;
    boolean lookupsStalled;
    boolean closed;
    long startOffset;
    int accessCount;

    private final PartitionId id;
    private final Shard shard;
    private final List<Runnable> acknowledgments = new ArrayList<>();
    private long highWatermark;
    private long endOffset;

    FakePartition(PartitionId id, Shard shard) {
        this.id = id;
        this.shard = shard;
    }

    /** Appends as another client would. */
    void addBatch(byte[] batch) {
        append(Unpooled.wrappedBuffer(batch.clone()), 0, batch.length, 0, (_, _) -> {});
    }

    void commitBatches() {
        shard.getLoop().execute(() -> {
            highWatermark = endOffset;
            acknowledgments.forEach(Runnable::run);
            acknowledgments.clear();
            List.copyOf(listeners).forEach(Runnable::run);
        });
    }

    void notifyListeners() {
        shard.getLoop().execute(() -> List.copyOf(listeners).forEach(Runnable::run));
    }

    @Override
    public PartitionId getId() {
        return id;
    }

    @Override
    public TopicInfo getTopic() {
        return shard.getImage().topics().get(id.topicId());
    }

    @Override
    public PartitionInfo getInfo() {
        return shard.getImage().findPartition(id);
    }

    @Override
    public PartitionError checkLeader(int leaderEpoch) {
        accessCount++;
        if (leaderEpoch != ANY_EPOCH && leaderEpoch != getInfo().leaderEpoch()) {
            return leaderEpoch < getInfo().leaderEpoch()
                    ? PartitionError.FENCED_LEADER_EPOCH
                    : PartitionError.UNKNOWN_LEADER_EPOCH;
        }
        return getInfo().leader() == TestBroker.BROKER_ID ? PartitionError.NONE : PartitionError.NOT_LEADER_OR_FOLLOWER;
    }

    @Override
    public boolean isLeadershipExpected() {
        return leadershipExpected;
    }

    @Override
    public boolean isLeadershipConfirmed() {
        return leadershipConfirmed;
    }

    @Override
    public boolean isMarkerCommitted() {
        return markerCommitted;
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
    public long getLogEndOffset() {
        return endOffset;
    }

    @Override
    public long getSizeBytes() {
        return batches.stream().mapToLong(ByteBuf::readableBytes).sum();
    }

    @Override
    public EpochHistory getEpochHistory() {
        return this;
    }

    @Override
    public void append(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback) {
        checkThread();
        PartitionError error = getInfo().leader() == TestBroker.BROKER_ID ? appendError : checkLeader(ANY_EPOCH);
        if (error != PartitionError.NONE) {
            callback.onAppendComplete(error, -1);
            return;
        }
        long baseOffset = endOffset;
        ByteBuf batch = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(source, index, length));
        RecordBatches.setPosition(batch, 0, epochStartOffsets.lastKey(), baseOffset);
        batches.add(batch);
        endOffset = RecordBatches.getEndOffset(batch, 0);
        acknowledgments.add(() -> callback.onAppendComplete(PartitionError.NONE, baseOffset));
        if (autoCommit) {
            commitBatches();
        }
    }

    @Override
    public ReadStatus read(long offset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        checkThread();
        if (readStatus != ReadStatus.OK) {
            return readStatus;
        }
        int totalBytes = 0;
        for (ByteBuf batch : batches) {
            long batchEndOffset = RecordBatches.getEndOffset(batch, 0);
            if (batchEndOffset > offset && batchEndOffset <= highWatermark) {
                if (totalBytes + batch.readableBytes() > maxBytes && !(allowOversizedBatch && totalBytes == 0)) {
                    break;
                }
                sink.acceptBatches(batch, 0, batch.readableBytes(), batchEndOffset);
                totalBytes += batch.readableBytes();
            }
        }
        return ReadStatus.OK;
    }

    @Override
    public void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback) {
        BatchLookup result = batches.stream()
                .filter(batch -> RecordBatches.getEndOffset(batch, 0) > fromOffset)
                .filter(batch -> RecordBatches.getMaxTimestamp(batch, 0) >= timestampMs)
                .<BatchLookup>map(batch -> new BatchLookup.Found(batch.array()))
                .findFirst()
                .orElseGet(BatchLookup.NotFound::new);
        if (!lookupsStalled) {
            shard.getLoop().execute(() -> callback.accept(result));
        }
    }

    @Override
    public void findBatchWithMaxTimestamp(Consumer<BatchLookup> callback) {
        long maxTimestamp = batches.stream()
                .mapToLong(batch -> RecordBatches.getMaxTimestamp(batch, 0))
                .max()
                .orElse(0);
        findBatchByTimestamp(maxTimestamp, startOffset, callback);
    }

    @Override
    public void advanceLogStartOffset(long offset, int timeoutMs, Consumer<PartitionError> callback) {
        startOffset = Math.max(startOffset, offset);
        callback.accept(PartitionError.NONE);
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

    @Override
    public LogPosition findEpochEnd(int epoch) {
        Integer floorEpoch = epochStartOffsets.floorKey(epoch);
        LogPosition next = findNextMarker(epoch);
        return floorEpoch == null ? null : new LogPosition(floorEpoch, next == null ? endOffset : next.offset());
    }

    @Override
    public LogPosition findNextMarker(int epoch) {
        Map.Entry<Integer, Long> next = epochStartOffsets.higherEntry(epoch);
        return next == null ? null : new LogPosition(next.getKey(), next.getValue());
    }

    @Override
    public int findEpochOfOffset(long offset) {
        return epochStartOffsets.entrySet().stream()
                .filter(entry -> entry.getValue() <= offset)
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElse(LogPosition.NO_EPOCH);
    }

    /** The test's own thread, which is in no loop, stands for the loop of the connection. */
    private void checkThread() {
        if (SimulatedEventLoop.getCurrent() != null) {
            assertThat(SimulatedEventLoop.getCurrent()).isSameAs(shard.getLoop());
        }
    }
}
