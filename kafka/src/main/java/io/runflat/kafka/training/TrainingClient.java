package io.runflat.kafka.training;

import java.io.IOException;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats one client's requests for an automatically created topic. After any error it reloads the metadata. */
public abstract sealed class TrainingClient permits TrainingProducer, TrainingConsumer, TrainingGroupMember {
    static final String TOPIC_NAME = "training";

    private static final Logger LOG = LoggerFactory.getLogger(TrainingClient.class);
    private static final long RETRY_BACKOFF_MS = 20;

    /** Selects the brokers' code paths for the Java client. */
    private static final String SOFTWARE_NAME = "apache-kafka-java";

    private final IntFunction<SocketAddress> getAddress;
    private final Map<Integer, TrainingConnection> connectionsByPort = new HashMap<>();
    private final AtomicLong roundCount = new AtomicLong();
    final int bootstrapPort;

    record Topic(Uuid id, Map<Integer, List<MetadataResponsePartition>> partitionsByLeaderPort) {}

    TrainingClient(IntFunction<SocketAddress> getAddress, int bootstrapPort) {
        this.getAddress = getAddress;
        this.bootstrapPort = bootstrapPort;
    }

    /** {@code getAddress} maps an advertised port to its socket. The broker at {@code bootstrapPort} must stay up. */
    public static List<TrainingClient> createClients(IntFunction<SocketAddress> getAddress, int bootstrapPort) {
        return List.of(
                new TrainingProducer(getAddress, bootstrapPort),
                new TrainingProducer(getAddress, bootstrapPort),
                new TrainingConsumer(getAddress, bootstrapPort),
                new TrainingGroupMember(getAddress, bootstrapPort));
    }

    /** Counts the rounds in which every request succeeded. Thread-safe. */
    public long getRoundCount() {
        return roundCount.get();
    }

    /** Runs until the thread is interrupted. */
    public void runRounds() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                Topic topic = loadTopic();
                while (!Thread.currentThread().isInterrupted()) {
                    runRound(topic);
                    roundCount.incrementAndGet();
                }
            } catch (IOException e) {
                LOG.debug("{} retries after {}", getClass().getSimpleName(), e.toString());
                connectionsByPort.values().forEach(connection -> Utils.closeQuietly(connection, "connection"));
                connectionsByPort.clear();
                resetSessions();
                Utils.sleep(RETRY_BACKOFF_MS);
            }
        }
    }

    abstract void runRound(Topic topic) throws IOException;

    /** Drops the state that belongs to the closed connections. */
    void resetSessions() {}

    final TrainingConnection getConnection(int port) throws IOException {
        TrainingConnection connection = connectionsByPort.get(port);
        if (connection == null) {
            connection = new TrainingConnection(getAddress.apply(port));
            connectionsByPort.put(port, connection);
            connection.exchangeMessages(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName(SOFTWARE_NAME)
                            .setClientSoftwareVersion("1"),
                    4);
        }
        return connection;
    }

    private Topic loadTopic() throws IOException {
        MetadataRequestData request = new MetadataRequestData()
                .setTopics(List.of(new MetadataRequestTopic().setName(TOPIC_NAME)))
                .setAllowAutoTopicCreation(true);
        MetadataResponseData metadata =
                getConnection(bootstrapPort).sendRequest(request, 13, MetadataResponseData.class);
        MetadataResponseTopic topic = metadata.topics().find(TOPIC_NAME);
        if (topic.partitions().stream().anyMatch(partition -> metadata.brokers().find(partition.leaderId()) == null)) {
            throw new IOException("A leader is not among the brokers");
        }
        return new Topic(
                topic.topicId(),
                topic.partitions().stream()
                        .collect(Collectors.groupingBy(partition ->
                                metadata.brokers().find(partition.leaderId()).port())));
    }
}
