package io.runflat.simulator.workload;

import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.workload.history.Transaction;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Writes records without idempotence between those of the transactions, and never retries. Only such a producer makes a
 * leader on a slow disk bypass its WAL.
 */
final class PlainWriter {
    private static final int WRITE_ONE_IN = 6;

    private final TransactionWorkload workload;
    private final KafkaClient client;
    private final TopicMetadata metadata;
    private boolean inFlight;

    PlainWriter(TransactionWorkload workload) {
        this.workload = workload;
        this.client = new KafkaClient(workload.cluster, ClientPolicy.JAVA);
        this.metadata = new TopicMetadata(workload.cluster, client, workload.topicName, () -> {});
    }

    boolean isInFlight() {
        return inFlight;
    }

    void runStep() {
        int partitionIndex =
                workload.random.nextInt(workload.cluster.getConfig().partitionsPerTopic());
        int leaderId = metadata.findLeader(partitionIndex);
        if (inFlight || leaderId == KafkaClient.NO_BROKER || workload.random.nextInt(WRITE_ONE_IN) != 0) {
            return;
        }
        inFlight = true;
        Transaction write = workload.checker.beginPlainWrite();
        MemoryRecords batch =
                MemoryRecords.withRecords(Compression.NONE, workload.records.createRecord(write, partitionIndex, true));
        client.sendRequest(
                leaderId,
                TransactionRecords.createRequest(client, metadata, partitionIndex, batch),
                ProduceResponseData.class,
                response -> {
                    inFlight = false;
                    var result = response == null ? null : TransactionRecords.getResult(response);
                    if (result != null && result.errorCode() == Errors.NONE.code()) {
                        workload.checker.recordAcknowledgment(write, 0, result.baseOffset());
                    } else {
                        metadata.requestRefresh();
                    }
                });
    }
}
