package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;
import static io.runflat.storage.history.RowArray.PRODUCER_ID;
import static io.runflat.storage.history.RowArray.RING_SIZE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.TransactionalProducerIds;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The evicted rows of one log in one interval of producer IDs, which are all transactional or all not. Immutable.
 *
 * <p>The rows ascend by ID. Each has its ID, run length, epoch and batch count, and then its batches from the oldest:
 * base offset, base sequence, record count, checksum and LogAppendTime.
 *
 * @param endOffset the batches from this offset on do not count, because the log was truncated there
 */
public record ProducerPage(long firstProducerId, long lastProducerId, long endOffset, PageContent content) {
    static final int MAX_ROW_COUNT = 512;

    private static final int ROW_HEADER_BYTES = Long.BYTES + Integer.BYTES + Short.BYTES + Byte.BYTES;
    private static final int BATCH_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;
    private static final int MAX_CONTENT_BYTES = MAX_ROW_COUNT * (ROW_HEADER_BYTES + RING_SIZE * BATCH_BYTES);
    private static final int DESCRIPTOR_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES + Byte.BYTES;

    /** {@code rowIndexes} ascend by producer ID, and each of those rows has a batch. */
    static ProducerPage createPage(RowArray rows, List<Integer> rowIndexes) {
        ByteBuf output = Unpooled.buffer();
        long endOffset = 0;
        for (int row : rowIndexes) {
            output.writeLong(rows.getWord(row, PRODUCER_ID)).writeInt((int) rows.getRunLength(row));
            output.writeShort(rows.getEpoch(row)).writeByte(rows.getBatchCount(row));
            for (int age = rows.getBatchCount(row) - 1; age >= 0; age--) {
                int slot = rows.locateSlot(row, age);
                output.writeLong(rows.getBaseOffset(row, slot)).writeInt(rows.getBaseSequence(row, slot));
                output.writeInt(rows.getRecordCount(row, slot)).writeInt(rows.getChecksum(row, slot));
                output.writeLong(rows.getLogAppendTimeMs(row, slot));
                endOffset = Math.max(endOffset, rows.getBaseOffset(row, slot) + rows.getRecordCount(row, slot));
            }
        }
        return new ProducerPage(
                rows.getWord(rowIndexes.getFirst(), PRODUCER_ID),
                rows.getWord(rowIndexes.getLast(), PRODUCER_ID),
                endOffset,
                new PageContent(ByteBufUtil.getBytes(output)));
    }

    /** {@code input} may come from a peer. */
    public static ProducerPage decodePage(ByteBuf input) {
        checkFormat(
                input.isReadable(DESCRIPTOR_BYTES), "Producer page is truncated: sizeBytes=%s", input.readableBytes());
        long firstId = input.readLong();
        long lastId = input.readLong();
        long endOffset = input.readLong();
        int sizeBytes = input.readInt();
        int checksum = input.readInt();
        boolean isInline = input.readBoolean();
        checkFormat(
                0 <= firstId
                        && firstId <= lastId
                        && TransactionalProducerIds.isTransactional(firstId)
                                == TransactionalProducerIds.isTransactional(lastId),
                "Producer page has invalid IDs: firstProducerId=%s, lastProducerId=%s",
                firstId,
                lastId);
        checkFormat(
                sizeBytes > 0
                        && sizeBytes <= MAX_CONTENT_BYTES
                        && input.readableBytes() == (isInline ? sizeBytes : Long.BYTES),
                "Producer page has an invalid size: sizeBytes=%s, readableBytes=%s",
                sizeBytes,
                input.readableBytes());
        if (!isInline) {
            return new ProducerPage(firstId, lastId, endOffset, new PageContent(sizeBytes, checksum, input.readLong()));
        }
        byte[] bytes = ByteBufUtil.getBytes(input.readSlice(sizeBytes));
        ProducerPage page = new ProducerPage(firstId, lastId, endOffset, new PageContent(bytes));
        checkFormat(page.content.getChecksum() == checksum, "Producer page is corrupt: firstProducerId=%s", firstId);
        var _ = page.decodeRows(bytes, _ -> false);
        return page;
    }

    /** Without {@code loadedBytes}, a written page refers to its file, which only the same directory can read. */
    ByteBuf encodePage(ByteBuf output, byte @Nullable [] loadedBytes) {
        byte[] bytes = loadedBytes != null ? loadedBytes : content.getUnwrittenBytes();
        output.writeLong(firstProducerId).writeLong(lastProducerId).writeLong(endOffset);
        output.writeInt(content.getSizeBytes()).writeInt(content.getChecksum()).writeBoolean(bytes != null);
        return bytes != null ? output.writeBytes(bytes) : output.writeLong(content.getFileId());
    }

    boolean isTransactional() {
        return TransactionalProducerIds.isTransactional(firstProducerId);
    }

    /** Returns the rows whose ID passes {@code filter}. Those whose batches are all truncated have none. */
    RowArray decodeRows(byte[] bytes, LongPredicate filter) {
        RowArray rows = new RowArray();
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        long previousId = firstProducerId - 1;
        while (input.isReadable()) {
            checkFormat(input.isReadable(ROW_HEADER_BYTES), "Evicted row is truncated: previousId=%s", previousId);
            long producerId = input.readLong();
            int runLength = input.readInt();
            short epoch = input.readShort();
            int batchCount = input.readUnsignedByte();
            checkFormat(
                    previousId < producerId
                            && producerId <= lastProducerId
                            && batchCount > 0
                            && batchCount <= RING_SIZE
                            && input.isReadable(batchCount * BATCH_BYTES),
                    "Evicted row is invalid: producerId=%s, batchCount=%s",
                    producerId,
                    batchCount);
            previousId = producerId;
            if (!filter.test(producerId)) {
                input.skipBytes(batchCount * BATCH_BYTES);
                continue;
            }
            int row = rows.addRow();
            rows.setWord(row, PRODUCER_ID, producerId);
            rows.setState(row, runLength, epoch, batchCount, batchCount - 1);
            for (int slot = 0; slot < batchCount; slot++) {
                rows.setBatch(row, slot, input.readLong(), input.readInt(), input.readInt(), input.readInt());
                rows.setLogAppendTimeMs(row, slot, input.readLong());
            }
            rows.removeBatchesFrom(row, endOffset);
        }
        return rows;
    }
}
