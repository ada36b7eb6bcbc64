package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.workload.history.Transaction;
import io.runflat.workload.history.TransactionChecker;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Creates and checks the records of a {@link TransactionWorkload}. A value has a transaction ID, an index and padding.
 */
final class TransactionRecords {
    private static final int TAG_BYTES = 2 * Integer.BYTES;
    private static final int KEY_WINDOW = 12;

    /** The window of keys moves, so that many records are the last of their key. */
    private static final int RECORDS_PER_KEY = 6;

    private final TransactionChecker checker;
    private final RandomGenerator random;
    private final int maxBatchBytes;
    private long recordCount;

    TransactionRecords(TransactionChecker checker, RandomGenerator random, int maxBatchBytes) {
        this.checker = checker;
        this.random = random;
        this.maxBatchBytes = maxBatchBytes;
    }

    /** A record that is not {@code isLarge} has an eighth of the padding. */
    SimpleRecord createRecord(Transaction transaction, int partitionIndex, boolean isLarge) {
        long key = recordCount++ / RECORDS_PER_KEY + random.nextInt(KEY_WINDOW);
        byte[] value = new byte[TAG_BYTES + random.nextInt(maxBatchBytes / (isLarge ? 1 : 8))];
        ByteBuffer.wrap(value).putInt(transaction.getId()).putInt(checker.recordSend(transaction, partitionIndex, key));
        return new SimpleRecord(0, ByteBuffer.allocate(Long.BYTES).putLong(key).array(), value);
    }

    static int getRecordIndex(SimpleRecord record) {
        return record.value().getInt(Integer.BYTES);
    }

    static ProduceRequestData createRequest(
            KafkaClient client, TopicMetadata metadata, int partitionIndex, MemoryRecords batch) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(client.getRequestTimeoutMs());
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(metadata.getTopicName())
                        .setTopicId(metadata.getTopicId())
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partitionIndex)
                                .setRecords(batch))));
        return request;
    }

    static ProduceResponseData.PartitionProduceResponse getResult(ProduceResponseData response) {
        return response.responses().iterator().next().partitionResponses().getFirst();
    }

    /** Passes a batch that a {@code read_committed} reader got at {@code offset} to the checker. Returns its end. */
    long checkBatch(String reader, int partitionIndex, long offset, RecordBatch batch) {
        batch.ensureValid();
        checkPromise(
                batch.nextOffset() > offset,
                "Transactions: %s got offsets below %d for offset %d",
                reader,
                batch.nextOffset(),
                offset);
        long nextOffset = offset;
        for (Record record : batch) {
            if (!batch.isControlBatch() && record.offset() >= nextOffset) {
                ByteBuffer value = record.value();
                checker.recordOmission(partitionIndex, nextOffset, record.offset());
                checker.recordRead(reader, partitionIndex, record.offset(), value.getInt(), value.getInt());
                nextOffset = record.offset() + 1;
            }
        }
        checker.recordOmission(partitionIndex, nextOffset, batch.nextOffset());
        return batch.nextOffset();
    }
}
