package io.runflat.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.RecordBatches;
import io.runflat.common.TransactionalProducerIds;
import java.util.SplittableRandom;

/**
 * A batch whose payload is determined by its fields. The payload is random, unless the batch is
 * {@link #isCompressible}.
 */
public record TestBatch(
        int epoch,
        long baseOffset,
        int recordCount,
        int sizeBytes,
        long timestampMs,
        long producerId,
        int baseSequence,
        Control control) {

    /** Makes the batch a control batch, whose transaction number is its end offset. */
    public record Control(boolean isCommit, long firstOffset) {}

    public TestBatch(
            int epoch,
            long baseOffset,
            int recordCount,
            int sizeBytes,
            long timestampMs,
            long producerId,
            int baseSequence) {
        this(epoch, baseOffset, recordCount, sizeBytes, timestampMs, producerId, baseSequence, null);
    }

    static final int COMPRESSIBLE_REMAINDER = 7;

    static TestBatch createNext(PartitionLog log, int sizeBytes, long timestampMs) {
        return new TestBatch(log.getEndEpoch(), log.getEndOffset(), 1, sizeBytes, timestampMs, -1, -1);
    }

    boolean isCompressible() {
        return sizeBytes % 8 == COMPRESSIBLE_REMAINDER;
    }

    public long getEndOffset() {
        return baseOffset + recordCount;
    }

    boolean isTransactional() {
        return TransactionalProducerIds.isTransactional(producerId);
    }

    public ByteBuf encodeBatch() {
        if (control != null) {
            ByteBuf batch = ControlBatches.writeBatch(
                    Unpooled.buffer(),
                    producerId,
                    (short) 0,
                    control.isCommit,
                    getEndOffset(),
                    control.firstOffset,
                    timestampMs);
            RecordBatches.setPosition(batch, 0, epoch, baseOffset);
            return batch;
        }
        byte[] bytes = new byte[sizeBytes];
        new SplittableRandom(baseOffset * 31 + epoch + timestampMs).nextBytes(bytes);
        for (int index = 0; isCompressible() && index < bytes.length; index++) {
            bytes[index] &= 1;
        }
        ByteBuf buffer = Unpooled.wrappedBuffer(bytes).clear();
        buffer.writeLong(baseOffset).writeInt(sizeBytes - 12).writeInt(epoch).writeByte(RecordBatches.MAGIC);
        buffer.writeInt(0)
                .writeShort(0)
                .writeInt(recordCount - 1)
                .writeLong(timestampMs)
                .writeLong(timestampMs);
        buffer.writeLong(producerId).writeShort(0).writeInt(baseSequence).writeInt(recordCount);
        RecordBatches.setAttributesAndMaxTimestamp(
                buffer.writerIndex(sizeBytes),
                0,
                isTransactional() ? RecordBatches.TRANSACTIONAL_FLAG : 0,
                timestampMs);
        return buffer;
    }

    public byte[] toBytes() {
        return ByteBufUtil.getBytes(encodeBatch());
    }

    void appendTo(PartitionLog log) {
        log.appendBatch(encodeBatch(), 0, sizeBytes);
    }

    static ByteBuf encodeBatches(Iterable<TestBatch> batches) {
        ByteBuf output = Unpooled.buffer();
        batches.forEach(batch -> output.writeBytes(batch.encodeBatch()));
        return output;
    }
}
