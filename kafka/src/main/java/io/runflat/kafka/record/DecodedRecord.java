package io.runflat.kafka.record;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A copy of one record, for tools. Brokers never decode records in this form. */
@SuppressWarnings("ArrayRecordComponent")
public record DecodedRecord(
        long offset, long timestampMs, byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {

    public record Header(String key, byte @Nullable [] value) {}

    /** Decompresses the batch at {@code index}. */
    public static List<DecodedRecord> decodeBatch(ByteBuf buffer, int index) {
        ByteBuffer batch =
                buffer.nioBuffer(index, RecordBatches.getSize(buffer, index)).slice();
        List<DecodedRecord> records = new ArrayList<>();
        try {
            for (var record : MemoryRecords.readableRecords(batch).records()) {
                records.add(new DecodedRecord(
                        record.offset(),
                        record.timestamp(),
                        Utils.toNullableArray(record.key()),
                        Utils.toNullableArray(record.value()),
                        Arrays.stream(record.headers())
                                .map(header -> new Header(header.key(), header.value()))
                                .toList()));
            }
        } catch (KafkaException e) {
            throw new MalformedDataException(
                    "Cannot decode the batch at offset " + RecordBatches.getBaseOffset(buffer, index) + ": " + e, e);
        }
        return records;
    }
}
