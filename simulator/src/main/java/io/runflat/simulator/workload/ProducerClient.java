package io.runflat.simulator.workload;

import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.workload.ProducerPartition.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Produces to all partitions of a topic over the Kafka protocol, and retries as its {@link ClientPolicy} says. */
public final class ProducerClient extends SimulatedClient {
    private static final int SEQUENCE_RESTART_ONE_IN = 12;
    private static final int REFRESH_ONE_IN = 2;

    final HistoryChecker history;
    final KafkaClient client;
    final ClientPolicy policy;
    final TopicMetadata metadata;
    final boolean idempotent;
    private final short acks;
    private final List<ProducerPartition> partitions;
    private long producerId = RecordBatches.NO_PRODUCER_ID;
    private short producerEpoch;
    private boolean producerIdRequested;
    private boolean drainingForEpochBump;

    public ProducerClient(
            SimulatedCluster cluster,
            HistoryChecker history,
            String topicName,
            ClientPolicy policy,
            boolean idempotent) {
        super(cluster, cluster.getConfig().produceIntervalMs());
        this.history = history;
        this.client = new KafkaClient(cluster, policy);
        this.policy = policy;
        this.metadata = new TopicMetadata(cluster, client, topicName, this::sendBatches);
        this.idempotent = idempotent;
        this.acks = (short) (idempotent || random.nextBoolean() ? -1 : 1);
        this.partitions = IntStream.range(0, cluster.getConfig().partitionsPerTopic())
                .mapToObj(index -> new ProducerPartition(this, index))
                .toList();
        client.setReadyListener(this::sendBatches);
    }

    @Override
    public boolean isFinished() {
        return partitions.stream().allMatch(ProducerPartition::isFinished);
    }

    @Override
    void runStep() {
        if (idempotent && producerId == RecordBatches.NO_PRODUCER_ID) {
            requestProducerId();
            return;
        }
        if (cluster.getConfig().scenario() == Scenario.SEQUENCE_RESTARTS
                && idempotent
                && policy == ClientPolicy.FRANZ_GO
                && random.nextInt(SEQUENCE_RESTART_ONE_IN) == 0
                && partitions.stream().allMatch(ProducerPartition::isIdle)) {
            // PurgeTopicsFromProducing drops the topic's sequences, and keeps the producer ID and epoch.
            CodeProbes.recordHit("client.sequence_restarted");
            partitions.forEach(ProducerPartition::restartSequence);
        }
        if (!idempotent && !cluster.getConfig().scenario().hasSingleFaults() && random.nextInt(REFRESH_ONE_IN) == 0) {
            // As after an error of another topic. The client then changes its leader with batches in flight.
            metadata.requestRefresh();
        }
        partitions.forEach(ProducerPartition::createBatches);
        sendBatches();
    }

    long getProducerId() {
        return producerId;
    }

    short getProducerEpoch() {
        return producerEpoch;
    }

    /** Like the stock clients, raises the epoch locally. Each partition adopts it once its batches are acknowledged. */
    void bumpEpoch() {
        CodeProbes.recordHit("client.producer_epoch_raised");
        producerEpoch++;
    }

    /** librdkafka waits for all responses and then renumbers the unacknowledged batches of all partitions. */
    void drainAndBumpEpoch() {
        drainingForEpochBump = true;
    }

    void sendBatches() {
        if (drainingForEpochBump) {
            if (partitions.stream().anyMatch(ProducerPartition::hasRequestsInFlight)) {
                return;
            }
            drainingForEpochBump = false;
            bumpEpoch();
            partitions.forEach(ProducerPartition::requireRenumbering);
        }
        Map<Integer, List<Attempt>> attemptsByBrokerId = new TreeMap<>();
        do {
            attemptsByBrokerId.clear();
            for (ProducerPartition partition : partitions) {
                Attempt attempt = partition.pollAttempt();
                if (attempt != null) {
                    attemptsByBrokerId
                            .computeIfAbsent(attempt.brokerId(), _ -> new ArrayList<>())
                            .add(attempt);
                }
            }
            attemptsByBrokerId.values().forEach(attempts -> {
                if (policy == ClientPolicy.LIBRDKAFKA) {
                    attempts.forEach(attempt -> sendRequest(List.of(attempt)));
                } else {
                    sendRequest(attempts);
                }
            });
        } while (!attemptsByBrokerId.isEmpty());
    }

    private void requestProducerId() {
        if (producerIdRequested) {
            return;
        }
        producerIdRequested = true;
        InitProducerIdRequestData request = new InitProducerIdRequestData().setTransactionalId(null);
        client.sendRequest(client.chooseBroker(), request, InitProducerIdResponseData.class, response -> {
            producerIdRequested = false;
            if (response != null && response.errorCode() == Errors.NONE.code()) {
                producerId = response.producerId();
                producerEpoch = response.producerEpoch();
                history.recordProducerId(producerId);
            }
        });
    }

    private void sendRequest(List<Attempt> attempts) {
        TopicProduceData topic =
                new TopicProduceData().setName(metadata.getTopicName()).setTopicId(metadata.getTopicId());
        for (Attempt attempt : attempts) {
            topic.partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(attempt.partitionIndex())
                            .setRecords(MemoryRecords.readableRecords(
                                    attempt.batch().wrapBytes())));
        }
        ProduceRequestData request = new ProduceRequestData().setAcks(acks).setTimeoutMs(client.getRequestTimeoutMs());
        request.topicData().add(topic);
        long connectionId = client.sendRequest(
                attempts.getFirst().brokerId(),
                request,
                ProduceResponseData.class,
                response -> handleResponse(attempts, response));
        attempts.forEach(attempt -> attempt.batch().recordAttempt(connectionId));
    }

    private void handleResponse(List<Attempt> attempts, @Nullable ProduceResponseData response) {
        if (response != null) {
            client.throttleBroker(attempts.getFirst().brokerId(), response.throttleTimeMs());
        }
        for (int index = 0; index < attempts.size(); index++) {
            Attempt attempt = attempts.get(index);
            PartitionProduceResponse result = response == null
                    ? null
                    : response.responses()
                            .iterator()
                            .next()
                            .partitionResponses()
                            .get(index);
            partitions.get(attempt.partitionIndex()).handleResult(attempt, result);
        }
        // After a disconnect, all pending requests fail before any batch is resent.
        if (response != null) {
            sendBatches();
        }
    }

    @Override
    public String toString() {
        return (idempotent ? "idempotent " : "non-idempotent ") + policy + " producer of " + metadata.getTopicName();
    }
}
