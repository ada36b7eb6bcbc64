package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds batches that reach a new leader ahead of their predecessor, which the previous leader is still refusing. An
 * error would cost the Java producer its 100 ms backoff, so that is the longest wait. The connections' in-flight limits
 * bound the held bytes.
 *
 * <p>A held batch delays its connection's later responses, and the Java producer needs the response to one retry before
 * it sends the next. So the wait ends early if a retry arrives behind the held batch and leaves a gap.
 */
final class EarlyAppends {
    private static final long MIN_WAIT_MS = 20;
    private static final long MAX_WAIT_MS = 100;

    /** Later in an epoch, a gap is not caused by the election. */
    private static final long ELECTION_PERIOD_MS = 500;

    /** Appends or refuses a batch, without holding it again. */
    interface Target {
        void completeAppend(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback);
    }

    private record EarlyAppend(ByteBuf batch, int timeoutMs, AppendCallback callback, long arrivalMs) {}

    private final ShardContext shard;
    private final PartitionLog log;
    private final Target target;
    private final long periodEndMs;
    private final List<EarlyAppend> appends = new ArrayList<>(0);

    EarlyAppends(ShardContext shard, PartitionLog log, Target target) {
        this.shard = shard;
        this.log = log;
        this.target = target;
        this.periodEndMs = shard.getTimeMs() + ELECTION_PERIOD_MS;
    }

    /** Passes the batch to the target, now or once its predecessor has arrived or the wait has ended. */
    void submitAppend(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback) {
        if (shard.getTimeMs() < periodEndMs && hasGap(source, index)) {
            EarlyAppend append = new EarlyAppend(
                    Unpooled.wrappedBuffer(ByteBufUtil.getBytes(source, index, length)),
                    timeoutMs,
                    callback,
                    getNowMs());
            appends.add(append);
            CodeProbes.recordHit("replication.early_batch_held");
            shard.getLoop().scheduleMs(MAX_WAIT_MS, () -> expireAppend(append));
            return;
        }
        target.completeAppend(source, index, length, timeoutMs, callback);
        int heldIndex = 0;
        while (heldIndex < appends.size()) {
            if (hasGap(appends.get(heldIndex).batch(), 0)) {
                heldIndex++;
            } else {
                releaseAppend(appends.remove(heldIndex));
                heldIndex = 0;
            }
        }
        if (!appends.isEmpty()) {
            shortenWaits(RecordBatches.getProducerId(source, index));
        }
    }

    private void shortenWaits(long producerId) {
        for (EarlyAppend append : appends) {
            if (RecordBatches.getProducerId(append.batch(), 0) == producerId) {
                long delayMs = Math.max(0, append.arrivalMs() + MIN_WAIT_MS - getNowMs());
                shard.getLoop().scheduleMs(delayMs, () -> expireAppend(append));
            }
        }
    }

    private long getNowMs() {
        return shard.getLoop().getClock().getMonotonicMs();
    }

    void failAll(PartitionError error) {
        List<EarlyAppend> failed = List.copyOf(appends);
        appends.clear();
        failed.forEach(append -> append.callback().onAppendComplete(error, -1));
    }

    /** First expires the producer's batches that arrived earlier, because {@link SequenceGaps} relies on their order. */
    @SuppressWarnings("ReferenceEquality") // Two attempts of one batch are equal.
    private void expireAppend(EarlyAppend expired) {
        long producerId = RecordBatches.getProducerId(expired.batch(), 0);
        while (appends.stream().anyMatch(append -> append == expired)) {
            int heldIndex = 0;
            while (RecordBatches.getProducerId(appends.get(heldIndex).batch(), 0) != producerId) {
                heldIndex++;
            }
            CodeProbes.recordHit("replication.early_batch_expired");
            releaseAppend(appends.remove(heldIndex));
        }
    }

    private void releaseAppend(EarlyAppend append) {
        target.completeAppend(append.batch(), 0, append.batch().capacity(), append.timeoutMs(), append.callback());
    }

    private boolean hasGap(ByteBuf source, int index) {
        return log.getProducerHistory().classifyBatch(source, index) == ProducerHistory.OUT_OF_ORDER_SEQUENCE;
    }
}
