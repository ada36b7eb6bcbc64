package io.runflat.bench.connections;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** One idempotent producer ID that writes single records to one partition. One thread uses it at a time. */
final class SimulatedProducer {
    private static final short INIT_PRODUCER_ID_VERSION = 4;
    private static final short PRODUCE_VERSION = 11;
    private static final short ALL_ACKS = -1;
    private static final int REQUEST_TIMEOUT_MS = 30_000;

    private final BrokerConnection connection;
    private final TopicPartition partition;
    private final byte[] value;
    private long producerId;
    private short producerEpoch;
    private int recordCount;
    private long lastOffset = -1;

    /** The connection names the Java client, whose retries keep their timestamps. */
    private long lastTimestampMs;

    SimulatedProducer(BrokerConnection connection, TopicPartition partition, byte[] value) {
        this.connection = connection;
        this.partition = partition;
        this.value = value;
    }

    TopicPartition getPartition() {
        return partition;
    }

    long getProducerId() {
        return producerId;
    }

    int getRecordCount() {
        return recordCount;
    }

    void initProducerId() {
        InitProducerIdRequestData request = new InitProducerIdRequestData().setTransactionalId(null);
        InitProducerIdResponseData response = ((InitProducerIdResponse) connection.sendRequest(
                        new InitProducerIdRequest.Builder(request.setTransactionTimeoutMs(Integer.MAX_VALUE))
                                .build(INIT_PRODUCER_ID_VERSION)))
                .data();
        producerId = response.producerId();
        producerEpoch = response.producerEpoch();
    }

    void sendNextRecord() {
        lastTimestampMs = System.currentTimeMillis();
        long offset = sendRecord(recordCount++);
        if (offset <= lastOffset) {
            throw new ViolationException(
                    "Producer " + producerId + " got offset " + offset + " after offset " + lastOffset);
        }
        lastOffset = offset;
    }

    void resendLastRecord() {
        long offset = sendRecord(recordCount - 1);
        if (offset != lastOffset) {
            throw new ViolationException(
                    "A retry of producer " + producerId + " got offset " + offset + " instead of " + lastOffset);
        }
    }

    private long sendRecord(int sequence) {
        MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, producerEpoch, sequence, new SimpleRecord(lastTimestampMs, value));
        ProduceRequestData request = new ProduceRequestData().setAcks(ALL_ACKS).setTimeoutMs(REQUEST_TIMEOUT_MS);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(partition.topic())
                        .setPartitionData(List.of(new PartitionProduceData()
                                .setIndex(partition.partition())
                                .setRecords(batch))));
        ProduceResponse response =
                (ProduceResponse) connection.sendRequest(new ProduceRequest(request, PRODUCE_VERSION));
        return response.data()
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .baseOffset();
    }
}
