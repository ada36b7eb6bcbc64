package io.runflat.kafka.mirror;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A record with a hash in place of its value and headers, so that one for each partition fits the heap. */
record RecordSummary(long offset, long timestamp, @Nullable ByteBuffer key, boolean isTombstone, int contentHash) {
    static RecordSummary summarizeRecord(ConsumerRecord<byte[], byte[]> record) {
        return new RecordSummary(
                record.offset(),
                record.timestamp(),
                record.key() == null ? null : ByteBuffer.wrap(record.key()),
                record.value() == null,
                31 * Arrays.hashCode(record.value())
                        + Arrays.hashCode(record.headers().toArray()));
    }

    /** MirrorMaker gives the time of the copy to a record without a timestamp. */
    boolean isCopyOf(RecordSummary original) {
        return hasKeyOf(original)
                && contentHash == original.contentHash
                && (timestamp == original.timestamp || original.timestamp < 0);
    }

    boolean hasKeyOf(RecordSummary other) {
        return Objects.equals(key, other.key);
    }
}
