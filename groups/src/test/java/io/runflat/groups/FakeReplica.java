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
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.ReadStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One broker's view of a {@link FakeLog}. The view changes only in {@link #copyLogState}, unless it is frozen. */
final class FakeReplica implements Partition {
    /** While set, the replica learns nothing, and a former leader still believes that it leads. */
    boolean frozen;

    ReadStatus readStatus = ReadStatus.OK;
    int readCount;

    private final int brokerId;
    private final FakeLog log;
    private final EventLoop loop;
    private final List<Runnable> listeners = new ArrayList<>();
    private PartitionInfo info;
    private long startOffset;
    private long highWatermark;
    private boolean markerCommitted;
    private boolean closed;

    FakeReplica(int brokerId, FakeLog log, EventLoop loop) {
        this.brokerId = brokerId;
        this.log = log;
        this.loop = loop;
        copyLogState();
    }

    void copyLogState() {
        if (!frozen) {
            info = log.getInfo();
            startOffset = log.startOffset;
            highWatermark = log.highWatermark;
            markerCommitted = log.markerCommitted;
            loop.execute(() -> listeners.forEach(Runnable::run));
        }
    }

    void close() {
        closed = true;
        copyLogState();
    }

    @Override
    public PartitionId getId() {
        return new PartitionId(getTopic().id(), 0);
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
    public PartitionError checkLeader(int leaderEpoch) {
        return info.leader() == brokerId ? PartitionError.NONE : PartitionError.NOT_LEADER_OR_FOLLOWER;
    }

    @Override
    public boolean isLeadershipExpected() {
        return false;
    }

    @Override
    public boolean isLeadershipConfirmed() {
        return info.leader() == brokerId;
    }

    @Override
    public boolean isMarkerCommitted() {
        return info.leader() == brokerId && markerCommitted;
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
    public void append(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback) {
        assertThat(RecordBatches.isValid(source, index, index + length)).isTrue();
        if (info.leaderEpoch() == log.getInfo().leaderEpoch() && info.leader() == brokerId) {
            log.appendBatch(Unpooled.copiedBuffer(source.slice(index, length)), callback);
        } else {
            loop.scheduleMs(timeoutMs, () -> callback.onAppendComplete(PartitionError.REQUEST_TIMED_OUT, -1));
        }
    }

    @Override
    public ReadStatus read(long offset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        assertThat(offset).isGreaterThanOrEqualTo(startOffset);
        if (readStatus == ReadStatus.OK) {
            readCount++;
            ByteBuf output = Unpooled.buffer().writeByte(0);
            long endOffset = offset;
            for (ByteBuf batch : log.batches.subList((int) offset, (int) highWatermark)) {
                if (output.writerIndex() > 1 && output.writerIndex() + batch.readableBytes() > maxBytes) {
                    break;
                }
                output.writeBytes(batch.slice());
                endOffset++;
            }
            sink.acceptBatches(output, 1, output.writerIndex() - 1, endOffset);
        }
        return readStatus;
    }

    @Override
    public void advanceLogStartOffset(long offset, int timeoutMs, Consumer<PartitionError> callback) {
        assertThat(offset).isLessThanOrEqualTo(highWatermark);
        callback.accept(log.trimLog(brokerId, offset));
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void removeListener(Runnable listener) {
        listeners.remove(listener);
    }

    @Override
    public long getLogEndOffset() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getSizeBytes() {
        throw new UnsupportedOperationException();
    }

    @Override
    public EpochHistory getEpochHistory() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void findBatchWithMaxTimestamp(Consumer<BatchLookup> callback) {
        throw new UnsupportedOperationException();
    }
}
