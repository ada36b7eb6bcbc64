package io.runflat.simulator.workload;

import io.runflat.common.RecordBatches;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.simulator.cluster.SimulatedCluster;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** Opens one transaction in the first partition of a topic, and leaves it to its timeout. */
public final class AbandoningProducer extends SimulatedClient {
    private static final long STEP_INTERVAL_MS = 50;
    private static final String TRANSACTIONAL_ID = "abandoned";

    private final int timeoutMs;
    private final KafkaClient client;
    private final TopicMetadata metadata;
    private final CoordinatorConnection coordinator;

    private long producerId = RecordBatches.NO_PRODUCER_ID;
    private short epoch;
    private boolean inFlight;
    private boolean acknowledged;

    public AbandoningProducer(SimulatedCluster cluster, String topicName, int timeoutMs) {
        super(cluster, STEP_INTERVAL_MS);
        this.timeoutMs = timeoutMs;
        this.client = new KafkaClient(cluster, ClientPolicy.JAVA);
        this.metadata = new TopicMetadata(cluster, client, topicName, () -> {});
        this.coordinator = new CoordinatorConnection(client, CoordinatorType.TRANSACTION, TRANSACTIONAL_ID, this);
    }

    @Override
    public boolean isFinished() {
        return acknowledged;
    }

    @Override
    void runStep() {
        if (producerId == RecordBatches.NO_PRODUCER_ID) {
            initializeProducer();
        } else if (!inFlight && metadata.findLeader(0) != KafkaClient.NO_BROKER) {
            produceBatch();
        }
    }

    private void initializeProducer() {
        if (coordinator.prepareRequest()) {
            var request = new InitProducerIdRequestData()
                    .setTransactionalId(TRANSACTIONAL_ID)
                    .setTransactionTimeoutMs(timeoutMs);
            coordinator.sendRequest(request, 0, InitProducerIdResponseData.class, response -> {
                if (coordinator.handleError(Errors.forCode(response.errorCode()))) {
                    producerId = response.producerId();
                    epoch = response.producerEpoch();
                }
            });
        }
    }

    private void produceBatch() {
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE, producerId, epoch, 0, new SimpleRecord(0, new byte[1], new byte[1]));
        inFlight = true;
        client.sendRequest(
                metadata.findLeader(0),
                TransactionRecords.createRequest(client, metadata, 0, batch).setTransactionalId(TRANSACTIONAL_ID),
                ProduceResponseData.class,
                response -> {
                    inFlight = false;
                    acknowledged = response != null
                            && TransactionRecords.getResult(response).errorCode() == Errors.NONE.code();
                    if (!acknowledged) {
                        metadata.requestRefresh();
                    }
                });
    }

    @Override
    public String toString() {
        return "producer of an abandoned transaction in " + metadata.getTopicName();
    }
}
