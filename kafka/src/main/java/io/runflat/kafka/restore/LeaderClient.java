package io.runflat.kafka.restore;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * Sends encoded batches to one partition's leader, one at a time, through the network layer of Kafka's client. Its
 * producer accepts only decoded records. Used by one thread.
 */
final class LeaderClient implements PartitionWriter.BatchSender, AutoCloseable {
    private static final int DELIVERY_TIMEOUT_MS = 600_000;
    private static final int RETRY_DELAY_MS = 100;
    private static final Time TIME = Time.SYSTEM;

    private final TopicPartition partition;
    private final int requestTimeoutMs;
    private final Metrics metrics = new Metrics();
    private final ProducerMetadata metadata;
    private final NetworkClient client;
    private @Nullable ProducerIdAndEpoch producer;

    LeaderClient(TopicPartition partition, Map<String, String> clientSettings) {
        this.partition = partition;
        Map<String, Object> settings = new HashMap<>(clientSettings);
        settings.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        settings.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        ProducerConfig config = new ProducerConfig(settings);
        List<String> bootstrapServers = config.getList(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG);
        LogContext logContext = new LogContext();
        requestTimeoutMs = config.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG);
        metadata = new ProducerMetadata(
                RETRY_DELAY_MS,
                config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
                config.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
                config.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
                logContext,
                new ClusterResourceListeners());
        ClientUtils.maybeBootstrapMetadataSynchronously(config, bootstrapServers, metadata);
        client = ClientUtils.createNetworkClient(
                config,
                bootstrapServers,
                metrics,
                "restore",
                logContext,
                new ApiVersions(),
                TIME,
                /* maxInFlightRequestsPerConnection= */ 1,
                metadata,
                metrics.sensor("throttle-time"),
                /* clientTelemetrySender= */ null);
    }

    @Override
    public ProducerIdAndEpoch getProducerId() throws IOException {
        if (producer == null) {
            var response = (InitProducerIdResponse)
                    sendRequest(() -> new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                            .setTransactionalId(null)
                            .setTransactionTimeoutMs(Integer.MAX_VALUE)));
            producer = new ProducerIdAndEpoch(
                    response.data().producerId(), response.data().producerEpoch());
        }
        return producer;
    }

    @Override
    public void sendBatch(MemoryRecords batch, long expectedOffset) throws IOException {
        var response = (ProduceResponse) sendRequest(() -> createProduceRequest(batch));
        long offset = response.data()
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .baseOffset();
        if (offset != expectedOffset) {
            throw new IOException("Another client has written to %s: a record got offset %d instead of %d"
                    .formatted(partition, offset, expectedOffset));
        }
    }

    private ProduceRequest.Builder createProduceRequest(MemoryRecords batch) {
        var topic = new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setTopicId(metadata.topicIds().getOrDefault(partition.topic(), Uuid.ZERO_UUID))
                .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                        .setIndex(partition.partition())
                        .setRecords(batch)));
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(requestTimeoutMs);
        request.topicData().add(topic);
        return ProduceRequest.builder(request);
    }

    /** Returns a response without an error. Repeats the request after each retriable failure. */
    private AbstractResponse sendRequest(Supplier<AbstractRequest.Builder<?>> createRequest) throws IOException {
        String failure = "it has no reachable leader";
        for (Timer timer = TIME.timer(DELIVERY_TIMEOUT_MS); timer.notExpired(); awaitMetadata(timer)) {
            metadata.add(partition.topic(), TIME.milliseconds());
            Node leader = metadata.currentLeader(partition).leader.orElse(null);
            AbstractResponse response;
            try {
                if (leader == null || !NetworkClientUtils.awaitReady(client, leader, TIME, requestTimeoutMs)) {
                    continue;
                }
                var request = client.newClientRequest(
                        leader.idString(), createRequest.get(), TIME.milliseconds(), /* expectResponse= */ true);
                response =
                        NetworkClientUtils.sendAndReceive(client, request, TIME).responseBody();
            } catch (IOException e) {
                failure = String.valueOf(e.getMessage());
                continue;
            }
            Errors error = response.errorCounts().keySet().iterator().next();
            if (error == Errors.NONE) {
                return response;
            }
            failure = error.message();
            if (!(error.exception() instanceof RetriableException)) {
                break;
            }
        }
        throw new IOException("Cannot write to " + partition + ": " + failure);
    }

    /** Ends with the next Metadata response, which the client requests at most once per retry delay. */
    private void awaitMetadata(Timer timer) throws InterruptedIOException {
        int version = metadata.requestUpdate(/* resetEquivalentResponseBackoff= */ false);
        for (timer.update(); metadata.updateVersion() == version && timer.notExpired(); timer.update()) {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("The copy of " + partition + " was interrupted");
            }
            client.poll(RETRY_DELAY_MS, timer.currentTimeMs());
            metadata.maybeThrowExceptionForTopic(partition.topic());
        }
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
