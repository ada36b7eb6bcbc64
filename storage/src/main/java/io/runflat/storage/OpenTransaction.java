package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** A transaction of {@code producerId} whose first batch in a log is at {@code firstOffset}. */
public record OpenTransaction(long producerId, long firstOffset) {
    private static final int SIZE = 2 * Long.BYTES;

    /** Reads up to the end of {@code input}. */
    public static List<OpenTransaction> readAll(ByteBuf input) {
        checkFormat(
                input.readableBytes() % SIZE == 0,
                "Open transactions are truncated: readableBytes=%s",
                input.readableBytes());
        List<OpenTransaction> transactions = new ArrayList<>();
        while (input.isReadable()) {
            OpenTransaction transaction = new OpenTransaction(input.readLong(), input.readLong());
            checkFormat(transaction.firstOffset >= 0, "First offset is negative: transaction=%s", transaction);
            transactions.add(transaction);
        }
        return transactions;
    }

    public static ByteBuf writeAll(ByteBuf output, List<OpenTransaction> transactions) {
        transactions.forEach(
                transaction -> output.writeLong(transaction.producerId).writeLong(transaction.firstOffset));
        return output;
    }
}
