package io.runflat.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.BatchSink;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.PartitionError;
import io.runflat.storage.EpochHistory;
import java.util.List;
import java.util.function.Consumer;

/** One broker's view of a {@link FakeLog}. The view changes only in {@link #copyLogState}, unless it is frozen. */
final class FakeReplica extends InMemoryPartition {
    /** While set, the replica receives no updates, and a former leader keeps its role. */
    boolean frozen;

    private final FakeLog log;
    private PartitionInfo info;

    FakeReplica(int brokerId, FakeLog log, EventLoop loop) {
        super(new PartitionId(log.getTopic().id(), 0), brokerId, loop, log.batches);
        this.log = log;
        copyLogState();
    }

    void copyLogState() {
        if (!frozen) {
            info = log.getInfo();
            startOffset = log.startOffset;
            highWatermark = log.highWatermark;
            epochMarkerCommitted = log.epochMarkerCommitted;
            notifyListeners();
        }
    }

    void close() {
        closed = true;
        copyLogState();
    }

    /** One call for all batches, at an index other than 0. */
    @Override
    protected void deliverBatches(List<ByteBuf> selected, BatchSink sink) {
        ByteBuf output = Unpooled.buffer().writeByte(0);
        selected.forEach(batch -> output.writeBytes(batch.slice()));
        sink.acceptBatches(output, 1, output.writerIndex() - 1, RecordBatches.getEndOffset(selected.getLast(), 0));
    }

    @Override
    public boolean isLeadershipConfirmed() {
        return super.isLeadershipConfirmed()
                && info.leaderEpoch() == log.getInfo().leaderEpoch();
    }

    @Override
    public TopicInfo getTopic() {
        return log.getTopic();
    }

    @Override
    public PartitionInfo getInfo() {
        return info;
    }

    @Override
    public void append(AppendRequest request, AppendCallback callback) {
        ByteBuf batch = request.getSource().slice(request.getIndex(), request.getLength());
        assertThat(RecordBatches.isValid(batch, 0, batch.readableBytes())).isTrue();
        if (info.leaderEpoch() == log.getInfo().leaderEpoch() && isLeader()) {
            log.appendBatch(Unpooled.copiedBuffer(batch), callback);
        } else {
            loop.scheduleMs(request.getTimeoutMs(), () -> callback.failAppend(PartitionError.REQUEST_TIMED_OUT));
        }
    }

    @Override
    public long getCommittedLogStartOffset() {
        return Math.min(getLogStartOffset(), log.maxCommittedStartOffset);
    }

    @Override
    public void advanceLogStartOffset(long offset, int timeoutMs, Consumer<PartitionError> callback) {
        assertThat(offset).isLessThanOrEqualTo(highWatermark);
        callback.accept(log.trimLog(brokerId, offset));
    }

    @Override
    public EpochHistory getEpochHistory() {
        throw new UnsupportedOperationException();
    }
}
