package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import java.util.List;

/**
 * The start and the epoch markers of a log, for a replica that has missed a forced election.
 *
 * @param firstBatchOffset a batch boundary at or below {@code startOffset}
 * @param contiguousEndOffset the first absent offset, or the end offset
 * @param transactions see {@link TransactionHistory#listDivergentTransactions}. Releases before 0.5.0 neither write nor
 *     read them
 */
public record LogOutline(
        long startOffset,
        long firstBatchOffset,
        long contiguousEndOffset,
        List<EpochMarker> markers,
        List<TransactionSpan> transactions) {
    public static LogOutline readFrom(ByteBuf input) {
        checkFormat(
                input.isReadable(3 * Long.BYTES), "Log outline is too short: readableBytes=%s", input.readableBytes());
        long startOffset = input.readLong();
        long firstBatchOffset = input.readLong();
        long contiguousEndOffset = input.readLong();
        checkFormat(
                0 <= firstBatchOffset && firstBatchOffset <= startOffset,
                "Log outline has an invalid first batch offset: firstBatchOffset=%s, startOffset=%s",
                firstBatchOffset,
                startOffset);
        List<EpochMarker> markers = EpochMarkerCodec.readEpochMarkersWithIds(input);
        return new LogOutline(
                startOffset, firstBatchOffset, contiguousEndOffset, markers, TransactionSpan.readAll(input));
    }

    public ByteBuf writeTo(ByteBuf output) {
        output.writeLong(startOffset).writeLong(firstBatchOffset).writeLong(contiguousEndOffset);
        return TransactionSpan.writeAll(EpochMarkerCodec.writeEpochMarkersWithIds(output, markers), transactions);
    }

    /**
     * Returns the end of the last epoch below {@code epoch}, or {@link LogPosition#EMPTY} if there is none or it has
     * not ended.
     */
    public LogPosition findEndBefore(int epoch) {
        for (int index = 1; index < markers.size(); index++) {
            int previousEpoch = markers.get(index - 1).epoch();
            if (previousEpoch < epoch && epoch <= markers.get(index).epoch()) {
                return new LogPosition(previousEpoch, markers.get(index).offset());
            }
        }
        return LogPosition.EMPTY;
    }
}
