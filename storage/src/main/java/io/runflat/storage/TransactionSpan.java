package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The offsets of a transaction's first batch and control batch in a log.
 *
 * @param controlOffset {@link #NO_CONTROL_OFFSET} while the transaction is open
 */
public record TransactionSpan(long producerId, long firstOffset, long controlOffset) {
    public static final long NO_CONTROL_OFFSET = Long.MAX_VALUE;

    private static final int SIZE = 3 * Long.BYTES;

    /** Reads up to the end of {@code input}. */
    static List<TransactionSpan> readAll(ByteBuf input) {
        checkFormat(
                input.readableBytes() % SIZE == 0,
                "Transaction spans are truncated: readableBytes=%s",
                input.readableBytes());
        List<TransactionSpan> spans = new ArrayList<>();
        while (input.isReadable()) {
            TransactionSpan span = new TransactionSpan(input.readLong(), input.readLong(), input.readLong());
            checkFormat(span.firstOffset >= 0, "First offset is negative: span=%s", span);
            spans.add(span);
        }
        return spans;
    }

    static ByteBuf writeAll(ByteBuf output, List<TransactionSpan> spans) {
        spans.forEach(span ->
                output.writeLong(span.producerId).writeLong(span.firstOffset).writeLong(span.controlOffset));
        return output;
    }

    /** Returns whether the transaction is open in the prefix of the log that ends at {@code endOffset}. */
    public boolean isOpenAt(long endOffset) {
        return firstOffset < endOffset && endOffset <= controlOffset;
    }
}
