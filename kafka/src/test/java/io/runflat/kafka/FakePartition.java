package io.runflat.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.BatchSink;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.groups.InMemoryPartition;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.BatchSupport;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.ClientProfile;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.RetryOrder;
import io.runflat.replication.Shard;
import io.runflat.replication.TransactionalClient;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.TimestampQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The leader or follower of a partition of {@link TestBroker}, with one epoch history. */
final class FakePartition extends InMemoryPartition implements EpochHistory {
    static final long LOG_APPEND_TIME_MS = 1_234_567;

    final NavigableMap<Integer, Long> epochStartOffsets = new TreeMap<>(Map.of(TestBroker.LEADER_EPOCH, 0L));
    PartitionError appendError = PartitionError.NONE;
    boolean autoCommit = true;

    /** Whether batches wait for {@link #appendHeldBatches}, as they do for a slow disk. */
    boolean holdsBatches;

    /** Whether a read delivers its batches in one range, as the log does for those of one chunk. */
    boolean joinsBatches;

    /** Whether each batch counts as one that a former leader has forwarded. */
    boolean forwardsBatches;

    /** Whether a batch succeeds at once, without an allocation. */
    boolean discardsBatches;

    int discardedCount;
    ClientActivity lastClient;
    long lastMinArrivalTimeMs;
    TransactionalClient lastTransactionalClient;
    String followerReadRack;

    /** Null if all batches are in memory. */
    FakeColdSource coldSource;

    Runnable readListener = () -> {};
    boolean isEvicted;
    boolean renewsLease = true;
    /** Null while it equals the log start. */
    Long committedStartOffset;

    private final Shard shard;
    private final List<Runnable> heldAppends = new ArrayList<>();
    private final List<Runnable> acknowledgments = new ArrayList<>();

    FakePartition(PartitionId id, Shard shard) {
        super(id, TestBroker.BROKER_ID, shard.getLoop(), new ArrayList<>());
        this.shard = shard;
    }

    @Override
    public long getCommittedLogStartOffset() {
        return committedStartOffset != null ? committedStartOffset : startOffset;
    }

    @Override
    public boolean mayNeedRemoteStore(TimestampQuery query) {
        return isEvicted;
    }

    /** Appends as another client would. */
    void addBatch(byte[] batch) {
        AppendOrigin origin = new AppendOrigin(
                new RejectionHistory(),
                new ClientActivity(),
                ClientProfile.NO_RETRIES,
                BatchSupport.UNACCOUNTED,
                0,
                30_000,
                0,
                () -> Long.MAX_VALUE);
        append(
                new AppendRequest(origin, 0).setBatch(Unpooled.wrappedBuffer(batch.clone()), 0, batch.length),
                (_, _, _) -> {});
    }

    void appendHeldBatches() {
        loop.execute(() -> {
            holdsBatches = false;
            heldAppends.forEach(Runnable::run);
            heldAppends.clear();
        });
    }

    void commitBatches() {
        loop.execute(() -> {
            highWatermark = getLogEndOffset();
            acknowledgments.forEach(Runnable::run);
            acknowledgments.clear();
            List.copyOf(listeners).forEach(Runnable::run);
        });
    }

    @Override
    public ReadStatus read(long offset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        readListener.run();
        if (coldSource == null) {
            return super.read(offset, maxBytes, allowOversizedBatch, sink);
        }
        int batchBytes = batches.get((int) offset).readableBytes();
        return coldSource.tryRead(this, loop, offset, batchBytes, sink.getRequester())
                ? super.read(offset, Math.min(maxBytes, batchBytes), allowOversizedBatch, sink)
                : ReadStatus.PENDING;
    }

    @Override
    protected void deliverBatches(List<ByteBuf> selected, BatchSink sink) {
        if (joinsBatches) {
            ByteBuf range = Unpooled.copiedBuffer(selected.toArray(ByteBuf[]::new));
            sink.acceptBatches(range, 0, range.readableBytes(), RecordBatches.getEndOffset(selected.getLast(), 0));
            return;
        }
        selected.forEach(
                batch -> sink.acceptBatches(batch, 0, batch.readableBytes(), RecordBatches.getEndOffset(batch, 0)));
    }

    @Override
    public boolean confirmHighWatermarkAt(long timeNanos) {
        return isLeader() ? super.confirmHighWatermarkAt(timeNanos) : renewsLease;
    }

    @Override
    public boolean canServeFollowerReads(String clientRack) {
        return clientRack.equals(followerReadRack);
    }

    @Override
    public PartitionError checkLeader(int leaderEpoch) {
        return discardsBatches ? PartitionError.NONE : super.checkLeader(leaderEpoch);
    }

    @Override
    public TopicInfo getTopic() {
        return shard.getImage().topics().get(getId().topicId());
    }

    @Override
    public PartitionInfo getInfo() {
        return shard.getImage().findPartition(getId());
    }

    @Override
    public EpochHistory getEpochHistory() {
        return this;
    }

    @Override
    public void append(AppendRequest request, AppendCallback callback) {
        checkThread();
        if (discardsBatches) {
            discardedCount++;
            callback.onAppendComplete(PartitionError.NONE, 0, AppendCallback.NO_TIMESTAMP);
            return;
        }
        appendTimes.recordAppend(this, loop.getClock().getMonotonicNanos());
        ByteBuf source = request.getSource();
        int index = request.getIndex();
        int length = request.getLength();
        AppendOrigin origin = request.getOrigin();
        if (holdsBatches) {
            ByteBuf copy = origin.batches().copyBatch(source, index, length);
            AppendRequest held = new AppendRequest(origin, request.getTimeoutMs())
                    .setBatch(copy, 0, length)
                    .setViolatesTopicRules(request.violatesTopicRules());
            heldAppends.add(() -> {
                append(held, callback);
                origin.batches().releaseCopy(copy);
            });
            return;
        }
        lastClient = origin.client();
        lastMinArrivalTimeMs = origin.minArrivalTimeMs();
        PartitionError error = isLeader() || forwardsBatches ? appendError : checkLeader(ANY_EPOCH);
        if (isLeader() && request.violatesTopicRules()) {
            callback.failAppend(PartitionError.TOPIC_RULE_VIOLATED);
            return;
        }

        BatchIdentity identity = BatchIdentity.readIdentity(source, index, length);
        RetryOrder order = origin.rejections().findRetryOrder(getId());
        boolean overtakesRetry = order == null
                ? origin.rejections().overtakesRetry(getId(), identity, origin)
                : order.hasMissingPredecessor(identity.checksum(), origin.arrivalTimeMs());
        if (isLeader() && overtakesRetry) {
            error = PartitionError.EARLIER_BATCH_REJECTED;
        }
        if (error != PartitionError.NONE) {
            origin.rejections().recordRejection(getId(), identity, getInfo().leaderEpoch(), origin);
            callback.failAppend(error);
            return;
        }
        origin.rejections().recordAcceptance(getId(), identity);
        if (forwardsBatches) {
            origin.client().markForwarded(origin.clientTimeoutMs());
        }
        long logAppendTimeMs = getTopic().config().logAppendTime() ? LOG_APPEND_TIME_MS : AppendCallback.NO_TIMESTAMP;
        if (getTopic().config().logAppendTime()) {
            RecordBatches.setLogAppendTime(source, index, LOG_APPEND_TIME_MS);
        }
        long baseOffset = getLogEndOffset();
        ByteBuf batch = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(source, index, length));
        RecordBatches.setPosition(batch, 0, epochStartOffsets.lastKey(), baseOffset);
        batches.add(batch);
        if (RecordBatches.isTransactional(batch, 0)) {
            transactions.recordBatch(batch, 0, 0);
        }
        lastTransactionalClient = request.getTransactionalClient();

        acknowledgments.add(() -> callback.onAppendComplete(PartitionError.NONE, baseOffset, logAppendTimeMs));
        if (autoCommit) {
            commitBatches();
        }
    }

    @Override
    public void advanceLogStartOffset(long offset, int timeoutMs, Consumer<PartitionError> callback) {
        startOffset = Math.max(startOffset, offset);
        callback.accept(PartitionError.NONE);
    }

    @Override
    public LogPosition findEpochEnd(int epoch) {
        Integer floorEpoch = epochStartOffsets.floorKey(epoch);
        LogPosition next = findNextEpochMarker(epoch);
        return floorEpoch == null
                ? null
                : new LogPosition(floorEpoch, next == null ? getLogEndOffset() : next.offset());
    }

    @Override
    public LogPosition findNextEpochMarker(int epoch) {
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
}
