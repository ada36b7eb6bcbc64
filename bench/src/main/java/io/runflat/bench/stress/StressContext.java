package io.runflat.bench.stress;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;

/** What a load uses to prepare a cluster and to register the clients that run during the measurement. */
final class StressContext implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** The broker on which the loads concentrate that exhaust a limit of one broker. */
    static final int TARGET_BROKER_ID = 1;

    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

    /** Runs on an open connection until that fails. If it returns, the client reconnects. */
    @FunctionalInterface
    interface Conversation {
        void sendRequests(RawConnection connection) throws IOException;
    }

    private final LocalCluster cluster;
    private final int scalePercent;
    private final Admin admin;
    private final Set<String> topicNames = ConcurrentHashMap.newKeySet();
    private final List<Runnable> clients = new ArrayList<>();
    private final List<Runnable> finalChecks = new ArrayList<>();
    private final Set<RawConnection> connections = ConcurrentHashMap.newKeySet();
    private final LongAdder responseCount = new LongAdder();
    private final LongAdder closedCount = new LongAdder();
    private volatile boolean stopped;
    private volatile boolean clientsEnded;

    StressContext(LocalCluster cluster, int scalePercent) {
        this.cluster = cluster;
        this.scalePercent = scalePercent;
        this.admin = Admin.create(Map.of(
                "bootstrap.servers", cluster.getBootstrapServers(),
                "request.timeout.ms", (int) TIMEOUT.toMillis(),
                "default.api.timeout.ms", (int) TIMEOUT.toMillis()));
    }

    LocalCluster getCluster() {
        return cluster;
    }

    Admin getAdmin() {
        return admin;
    }

    int scaleCount(int fullCount) {
        return Math.max(1, fullCount * scalePercent / 100);
    }

    static <T> T waitForResult(Future<T> future) {
        return Tasks.waitForResult(future, TIMEOUT, "A request of the load");
    }

    /** Returns false if {@code future} fails with one of {@code expectedErrors}. */
    static boolean waitForSuccess(Future<?> future, List<Class<? extends Exception>> expectedErrors) {
        try {
            waitForResult(future);
            return true;
        } catch (CommandException e) {
            if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .noneMatch(cause -> expectedErrors.contains(cause.getClass()))) {
                throw e;
            }
            return false;
        }
    }

    /** Waits as long as a stock client does before a retry. */
    static void pauseClient() {
        Waits.sleepFor(Duration.ofMillis(100));
    }

    static Map<Integer, List<Integer>> assignPartitions(int brokerId, int partitionCount) {
        return IntStream.range(0, partitionCount)
                .boxed()
                .collect(Collectors.toMap(index -> index, _ -> List.of(brokerId)));
    }

    void createTargetTopic(String name, int partitionCount, Map<String, String> settings) {
        createTopicOnce(new NewTopic(name, assignPartitions(TARGET_BROKER_ID, partitionCount)).configs(settings));
    }

    /** Returns at most {@link Integer#MAX_VALUE}. */
    int readTargetSetting(String name) {
        ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(TARGET_BROKER_ID));
        String value = Objects.requireNonNull(
                        waitForResult(admin.describeConfigs(List.of(broker)).all())
                                .get(broker))
                .get(name)
                .value();
        return Math.clamp(Long.parseLong(value), 0, Integer.MAX_VALUE);
    }

    void sendToTarget(byte[] request) {
        try (RawConnection connection = new RawConnection(cluster.getNode(TARGET_BROKER_ID), new LongAdder())) {
            connection.connectSocket();
            connection.exchangeFrames(request);
        } catch (IOException e) {
            throw new CommandException("Cannot send a request to broker " + TARGET_BROKER_ID, e);
        }
    }

    void addTargetConnections(int count, Conversation conversation) {
        addConnections(List.of(TARGET_BROKER_ID), count, conversation);
    }

    /** Returns false if a load of this run has already created the topic. */
    boolean createTopicOnce(NewTopic topic) {
        if (!topicNames.add(topic.name())) {
            return false;
        }
        waitForResult(admin.createTopics(List.of(topic)).all());
        return true;
    }

    TopicDescription describeTopic(String topic) {
        return Objects.requireNonNull(
                waitForResult(admin.describeTopics(List.of(topic)).allTopicNames())
                        .get(topic));
    }

    /** Returns the partition indexes of {@code topic} by the ID of their leader. */
    Map<Integer, List<Integer>> groupPartitionsByLeader(String topic) {
        return describeTopic(topic).partitions().stream()
                .collect(Collectors.groupingBy(
                        partition -> partition.replicas().getFirst().id(),
                        Collectors.mapping(TopicPartitionInfo::partition, Collectors.toList())));
    }

    /** Spreads the connections over the brokers. */
    void addConnections(int count, Conversation conversation) {
        addConnections(cluster.getBrokerIds(), count, conversation);
    }

    void addConnections(List<Integer> brokerIds, int count, Conversation conversation) {
        for (int index = 0; index < count; index++) {
            Node broker = cluster.getNode(brokerIds.get(index % brokerIds.size()));
            addLoop(() -> runConversation(broker, conversation));
        }
    }

    /** Each connection repeats the request for its broker's ID, one at a time. */
    void addRequestLoops(int count, IntFunction<byte[]> createRequest) {
        Map<Integer, byte[]> requests = new HashMap<>();
        cluster.getBrokerIds().forEach(id -> requests.put(id, createRequest.apply(id)));
        addConnections(count, connection -> {
            while (true) {
                connection.exchangeFrames(Objects.requireNonNull(requests.get(connection.getBrokerId())));
            }
        });
    }

    /** Repeats {@code step}, which counts as one response, on its own thread. An exception fails the run. */
    void addAdminLoop(Runnable step) {
        addLoop(() -> {
            step.run();
            responseCount.increment();
        });
    }

    /** {@code check} runs after the checked client has finished, and throws if it fails. */
    void addFinalCheck(Runnable check) {
        finalChecks.add(check);
    }

    /** Returns whether the measurement has ended within {@code timeout}. */
    boolean waitUntilStopped(Duration timeout) {
        return Waits.waitUntil(timeout, Duration.ofMillis(500), () -> stopped);
    }

    /** Runs the clients until {@code waitForEnd} returns. */
    void runClients(Runnable waitForEnd) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> tasks =
                    clients.stream().<Future<?>>map(threads::submit).toList();
            try {
                waitForEnd.run();
            } finally {
                stopped = true;
                connections.forEach(RawConnection::close);
            }
            tasks.forEach(Tasks::joinTask);
        }
    }

    void runFinalChecks() {
        clientsEnded = true;
        finalChecks.forEach(Runnable::run);
    }

    long getResponseCount() {
        return responseCount.sum();
    }

    /** The connections that a broker closed or rejected. */
    long getClosedCount() {
        return closedCount.sum();
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private void addLoop(Runnable step) {
        clients.add(() -> {
            while (!stopped) {
                step.run();
            }
        });
    }

    /** Runs {@code conversation} once, on a new connection. */
    void runConversation(Node broker, Conversation conversation) {
        RawConnection connection = new RawConnection(broker, responseCount);
        connections.add(connection);
        try (connection) {
            if (!stopped || clientsEnded) {
                connection.connectSocket();
                conversation.sendRequests(connection);
            }
        } catch (IOException _) {
            closedCount.add(stopped ? 0 : 1);
            Waits.sleepFor(RECONNECT_DELAY);
        } finally {
            connections.remove(connection);
        }
    }
}
