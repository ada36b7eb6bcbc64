package io.runflat.simulator.workload;

import io.runflat.simulator.client.KafkaClient;
import io.runflat.workload.history.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unacknowledged batches of a {@link TransactionalProducerClient} in one partition. It pipelines them, and resends
 * them once all responses have arrived.
 */
final class TransactionalBatches {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionalBatches.class);

    private record Batch(Transaction transaction, int firstRecordIndex, int recordCount, MemoryRecords records) {}

    private final TransactionalProducerClient producer;
    private final TransactionWorkload workload;
    private final int index;
    private final List<Batch> batches = new ArrayList<>();
    private int nextSequence;
    private int inFlightCount;
    private long retryTimeMs;

    TransactionalBatches(TransactionalProducerClient producer, int index) {
        this.producer = producer;
        this.workload = producer.workload;
        this.index = index;
    }

    int getIndex() {
        return index;
    }

    boolean hasBatches() {
        return !batches.isEmpty();
    }

    void discardBatches() {
        batches.clear();
    }

    void restartSequence() {
        nextSequence = 0;
    }

    void addBatch(Transaction transaction, long producerId, short epoch) {
        SimpleRecord[] records = Stream.generate(() -> workload.records.createRecord(transaction, index, false))
                .limit(workload.random.nextInt(1, 4))
                .toArray(SimpleRecord[]::new);
        batches.add(new Batch(
                transaction,
                TransactionRecords.getRecordIndex(records[0]),
                records.length,
                MemoryRecords.withTransactionalRecords(Compression.NONE, producerId, epoch, nextSequence, records)));
        nextSequence += records.length;
    }

    void sendBatches() {
        if (batches.isEmpty() || inFlightCount > 0 || workload.scheduler.getNowMs() < retryTimeMs) {
            return;
        }
        int leaderId = producer.metadata.findLeader(index);
        if (leaderId == KafkaClient.NO_BROKER) {
            return;
        }
        for (Batch batch : List.copyOf(batches)) {
            inFlightCount++;
            boolean isOldest = batch.equals(batches.getFirst());
            producer.client.sendRequest(
                    leaderId,
                    TransactionRecords.createRequest(
                                    producer.client,
                                    producer.metadata,
                                    index,
                                    batch.records.slice(0, batch.records.sizeInBytes()))
                            .setTransactionalId(producer.transactionalId),
                    ProduceResponseData.class,
                    response -> handleResponse(batch, isOldest, response));
        }
    }

    private void handleResponse(Batch batch, boolean isOldest, @Nullable ProduceResponseData response) {
        inFlightCount--;
        var result = response == null ? null : TransactionRecords.getResult(response);
        LOG.trace(
                "{} in partition {} from record {} gets {}", batch.transaction, index, batch.firstRecordIndex, result);
        Errors error = result == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(result.errorCode());
        if (result != null && error == Errors.NONE) {
            for (int delta = 0; delta < batch.recordCount; delta++) {
                workload.checker.recordAcknowledgment(
                        batch.transaction, batch.firstRecordIndex + delta, result.baseOffset() + delta);
            }
            batches.remove(batch);
            producer.continueTransaction();
        } else if (error.exception() instanceof RetriableException
                || (!isOldest
                        && (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || error == Errors.UNKNOWN_PRODUCER_ID))) {
            producer.metadata.requestRefresh();
            retryTimeMs =
                    workload.scheduler.getNowMs() + producer.client.getPolicy().getRetryBackoffMs();
        } else if (batches.contains(batch)) {
            producer.handleAbortableError(error);
        }
    }
}
