package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Consumes all partitions of a topic over the Kafka protocol, with one Fetch request in flight per broker. */
public final class ConsumerClient extends SimulatedClient {
    private static final long FETCH_INTERVAL_MS = 50;
    private static final int MAX_WAIT_MS = 500;

    final HistoryChecker history;
    final KafkaClient client;
    final TopicMetadata metadata;

    /** Otherwise the consumer stays at the tail and sends nothing but Fetch, so that only Fetch can redirect it. */
    final boolean seeking;

    private final List<ConsumerPartition> partitions;
    private final Map<Integer, BrokerFetcher> fetchersByBrokerId = new HashMap<>();
    private final int partitionMaxBytes;
    private final String rack;

    public ConsumerClient(SimulatedCluster cluster, HistoryChecker history, String topicName, ClientPolicy policy) {
        super(cluster, FETCH_INTERVAL_MS);
        this.history = history;
        this.client = new KafkaClient(cluster, policy);
        this.metadata = new TopicMetadata(cluster, client, topicName, () -> {});
        this.seeking = random.nextBoolean();
        this.partitions = IntStream.range(0, cluster.getConfig().partitionsPerTopic())
                .mapToObj(index -> new ConsumerPartition(this, index))
                .toList();
        this.rack = Objects.requireNonNullElse(
                Randomness.pickElement(random, cluster.getBrokers()).findRack(), "");
        this.partitionMaxBytes = Randomness.drawLogUniform(random, 1 << 10, 1 << 20);
    }

    @Override
    public boolean isFinished() {
        return partitions.stream().allMatch(ConsumerPartition::isFinished);
    }

    /** Such a consumer may read from followers. */
    boolean hasRack() {
        return !rack.isEmpty();
    }

    @Override
    void runStep() {
        Map<Integer, List<ConsumerPartition>> partitionsByBrokerId = new TreeMap<>();
        for (ConsumerPartition partition : partitions) {
            int brokerId = partition.findFetchTarget();
            if (brokerId != KafkaClient.NO_BROKER) {
                partitionsByBrokerId
                        .computeIfAbsent(brokerId, _ -> new ArrayList<>())
                        .add(partition);
            }
        }
        partitionsByBrokerId.forEach((brokerId, fetchable) ->
                fetchersByBrokerId.computeIfAbsent(brokerId, BrokerFetcher::new).sendFetch(fetchable));
    }

    @Override
    public String toString() {
        return client.getPolicy() + " consumer of " + metadata.getTopicName();
    }

    /** With a fetch session, a request names only the partitions whose position has changed. */
    private final class BrokerFetcher {
        private static final int INITIAL_EPOCH = 0;
        private static final int SESSIONLESS_EPOCH = -1;

        private final int brokerId;
        private Map<Integer, FetchPartition> positions = Map.of();
        private Uuid topicId = Uuid.ZERO_UUID;
        private int sessionId;
        private int sessionEpoch = INITIAL_EPOCH;
        private boolean inFlight;

        BrokerFetcher(int brokerId) {
            this.brokerId = brokerId;
        }

        void sendFetch(List<ConsumerPartition> fetchable) {
            if (inFlight) {
                return;
            }
            inFlight = true;
            if (!topicId.equals(metadata.getTopicId())) {
                topicId = metadata.getTopicId();
                sessionEpoch = INITIAL_EPOCH;
            }
            Map<Integer, FetchPartition> previous = sessionEpoch == INITIAL_EPOCH ? Map.of() : positions;
            positions = new TreeMap<>();
            for (ConsumerPartition partition : fetchable) {
                FetchPartition position = partition.startFetch(brokerId, isFinishing() ? 1 << 20 : partitionMaxBytes);
                positions.put(position.partition(), position);
            }
            FetchRequestData request = createRequest(previous);
            client.sendRequest(brokerId, request, request.maxWaitMs(), FetchResponseData.class, this::handleResponse);
        }

        private FetchRequestData createRequest(Map<Integer, FetchPartition> previous) {
            List<FetchPartition> changed = positions.values().stream()
                    .filter(position -> !position.equals(previous.get(position.partition())))
                    .toList();
            List<Integer> forgotten = previous.keySet().stream()
                    .filter(index -> !positions.containsKey(index))
                    .toList();
            FetchRequestData request = new FetchRequestData()
                    .setMaxWaitMs(random.nextInt(MAX_WAIT_MS))
                    .setMinBytes(1)
                    .setRackId(rack)
                    .setMaxBytes(Randomness.drawLogUniform(random, 16 << 10, 16 << 20))
                    .setSessionId(sessionId)
                    .setSessionEpoch(client.getPolicy().usesFetchSessions() ? sessionEpoch : SESSIONLESS_EPOCH);
            if (!changed.isEmpty()) {
                request.topics()
                        .add(new FetchRequestData.FetchTopic()
                                .setTopicId(topicId)
                                .setPartitions(changed));
            }
            if (!forgotten.isEmpty()) {
                CodeProbes.recordHit("client.fetch_partitions_forgotten");
                request.forgottenTopicsData()
                        .add(new FetchRequestData.ForgottenTopic()
                                .setTopicId(topicId)
                                .setPartitions(forgotten));
            }
            return request;
        }

        private void handleResponse(@Nullable FetchResponseData response) {
            inFlight = false;
            if (response == null || response.errorCode() != Errors.NONE.code()) {
                sessionEpoch = INITIAL_EPOCH;
                positions.keySet().forEach(index -> partitions.get(index).abortFetch());
                return;
            }
            sessionId = response.sessionId();
            sessionEpoch = sessionId == 0 ? INITIAL_EPOCH : sessionEpoch + 1;
            Map<Integer, PartitionData> results = new HashMap<>();
            response.responses()
                    .forEach(topic -> topic.partitions().forEach(data -> results.put(data.partitionIndex(), data)));
            checkPromise(
                    positions.keySet().containsAll(results.keySet()),
                    "Protocol: a Fetch of partitions %s returned partitions %s",
                    positions.keySet(),
                    results.keySet());
            boolean hasRecords = results.values().stream()
                    .anyMatch(data -> data.records() != null && data.records().sizeInBytes() > 0);
            positions.keySet().forEach(index -> partitions.get(index).completeFetch(results.get(index), hasRecords));
            if (isFinishing() && !isFinished()) {
                // A response may hold one cold read, so one fetch per step could not read a long backlog in time.
                runStep();
            }
        }
    }
}
