package io.runflat.kafka.record;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Digests;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import java.security.MessageDigest;
import java.util.Arrays;

/** Compares batches by their records, apart from timestamps and compression. */
public final class RecordComparison {
    /** Bounds the time on an event loop. Above the clients' default request sizes. */
    private static final int MAX_DECOMPRESSED_BYTES = 2 << 20;

    private RecordComparison() {}

    /** Each buffer holds one batch at index 0. Also returns false for a batch that is too large to compare. */
    public static boolean haveSameRecords(ByteBuf first, ByteBuf second) {
        try {
            return RecordBatches.getRecordCount(first, 0) == RecordBatches.getRecordCount(second, 0)
                    && Arrays.equals(computeDigest(first), computeDigest(second));
        } catch (DecompressionLimitException | MalformedDataException _) {
            return false;
        }
    }

    private static byte[] computeDigest(ByteBuf batch) {
        MessageDigest digest = Digests.createSha256();
        try (RecordReader reader = RecordReader.openBatch(batch, 0, MAX_DECOMPRESSED_BYTES)) {
            reader.setFieldDigest(digest);
            for (int i = RecordBatches.getRecordCount(batch, 0); i > 0; i--) {
                reader.readRecord();
            }
        }
        return digest.digest();
    }
}
