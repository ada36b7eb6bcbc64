package io.runflat.bench.connections;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Units;
import io.runflat.local.Waits;
import io.runflat.workload.report.Latency;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Loads one broker from many connections, with a virtual thread for each, and checks its producer state. */
public final class ConnectionRun {
    private static final int MAX_REPLICA_COUNT = 3;
    /** Lets every thread start before the first record is due. */
    private static final Duration START_DELAY = Duration.ofMillis(500);

    private record Client(int index, BrokerConnection connection, List<SimulatedProducer> producers) {}

    private final ConnectionLoadOptions options;
    private final PrintWriter out;
    private final String topic = "connections-" + Uuid.randomUuid();
    private final List<Client> clients = new ArrayList<>();

    public ConnectionRun(ConnectionLoadOptions options, PrintWriter out) {
        options.validateOptions();
        this.options = options;
        this.out = out;
    }

    /** Prints a line per phase. Leaves its topic in the cluster. */
    public void runPhases() {
        try (Admin admin = createAdmin()) {
            createClients(createTopic(admin));
            runPhase(
                    "Connect, get all producer IDs and write a record with each",
                    client -> client.producers().forEach(producer -> {
                        producer.initProducerId();
                        producer.sendNextRecord();
                    }));
            for (int round = 0; round < options.roundCount; round++) {
                applyLoad(round);
                runPhase("Reconnect all at once and retry a record on each connection", client -> {
                    client.connection().closeSocket();
                    client.producers().getFirst().resendLastRecord();
                });
            }
            runPhase(
                    "Retry the last record of every producer",
                    client -> client.producers().forEach(SimulatedProducer::resendLastRecord));
            checkProducers(admin);
        } finally {
            clients.forEach(client -> client.connection().closeSocket());
        }
    }

    private Admin createAdmin() {
        try {
            return Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, options.brokerAddress));
        } catch (KafkaException e) {
            throw new CommandException("--bootstrap-server " + options.brokerAddress + " is invalid", e);
        }
    }

    /** Returns the address of the loaded broker, which leads every partition. */
    private InetSocketAddress createTopic(Admin admin) {
        List<Node> followers = new ArrayList<>(Tasks.waitForResult(
                admin.describeCluster().nodes(), options.timeout, "Connecting to " + options.brokerAddress));
        Node leader = followers.stream()
                .filter(node -> options.brokerAddress.equals(node.host() + ":" + node.port()))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "--bootstrap-server " + options.brokerAddress + " must be one of " + followers));
        followers.remove(leader);
        Map<Integer, List<Integer>> assignments = new HashMap<>();
        for (int partition = 0; partition < options.partitionCount; partition++) {
            Collections.rotate(followers, 1);
            assignments.put(
                    partition,
                    Stream.concat(Stream.of(leader), followers.stream())
                            .limit(MAX_REPLICA_COUNT)
                            .map(Node::id)
                            .toList());
        }
        Tasks.waitForResult(
                admin.createTopics(List.of(new NewTopic(topic, assignments))).all(),
                options.timeout,
                "Creating topic " + topic);
        return new InetSocketAddress(leader.host(), leader.port());
    }

    private void createClients(InetSocketAddress address) {
        for (int index = 0; index < options.connectionCount; index++) {
            clients.add(new Client(index, new BrokerConnection(address, topic, options.timeout), new ArrayList<>()));
        }
        byte[] value = new byte[options.recordSize];
        for (int index = 0; index < options.producerCount; index++) {
            Client client = clients.get(index % clients.size());
            TopicPartition partition = new TopicPartition(topic, index % options.partitionCount);
            client.producers().add(new SimulatedProducer(client.connection(), partition, value));
        }
    }

    /**
     * Open loop: the connections, and the producers of each, send in round-robin order, and latency counts from the due
     * time.
     */
    private void applyLoad(int round) {
        long recordCount = options.rate * options.duration.toSeconds();
        long startNs = System.nanoTime() + START_DELAY.toNanos();
        Recorder latenciesUs = new Recorder(2);
        runOnAllClients(client -> {
            for (long index = client.index(); index < recordCount; index += clients.size()) {
                long dueNs = startNs + (long) ((double) index * Units.NANOS_PER_SECOND / options.rate);
                Waits.sleepFor(Duration.ofNanos(dueNs - System.nanoTime()));
                long turn = (round * recordCount + index) / clients.size();
                client.producers().get((int) (turn % client.producers().size())).sendNextRecord();
                latenciesUs.recordValue((System.nanoTime() - dueNs) / 1000);
            }
        });
        printLatency("Acknowledgments at " + options.rate + " requests/s", latenciesUs);
    }

    /** Reports the time from the phase's start until each connection has finished. */
    private void runPhase(String description, Consumer<Client> action) {
        long startNs = System.nanoTime();
        Recorder durationsUs = new Recorder(2);
        runOnAllClients(client -> {
            action.accept(client);
            durationsUs.recordValue((System.nanoTime() - startNs) / 1000);
        });
        printLatency(description, durationsUs);
    }

    private void runOnAllClients(Consumer<Client> action) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletableFuture.allOf(clients.stream()
                            .map(client -> CompletableFuture.runAsync(() -> action.accept(client), executor))
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void checkProducers(Admin admin) {
        List<SimulatedProducer> producers =
                clients.stream().flatMap(client -> client.producers().stream()).toList();
        long idCount = producers.stream()
                .mapToLong(SimulatedProducer::getProducerId)
                .distinct()
                .count();
        if (idCount != producers.size()) {
            throw new ViolationException(producers.size() + " producers got only " + idCount + " distinct IDs");
        }
        Map<TopicPartition, Long> recordCounts = producers.stream()
                .collect(Collectors.groupingBy(
                        SimulatedProducer::getPartition, Collectors.summingLong(SimulatedProducer::getRecordCount)));
        Map<TopicPartition, OffsetSpec> request = recordCounts.keySet().stream()
                .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
        Tasks.waitForResult(admin.listOffsets(request).all(), options.timeout, "Listing the offsets of " + topic)
                .forEach((partition, end) -> {
                    long recordCount = recordCounts.getOrDefault(partition, 0L);
                    if (end.offset() != recordCount) {
                        throw new ViolationException(partition + " ends at offset " + end.offset() + ", but "
                                + recordCount + " records were acknowledged");
                    }
                });
        long retryCount = clients.stream()
                .mapToLong(client -> client.connection().getRetryCount())
                .sum();
        out.printf("Passed: every record of %d producers is stored once. Retried errors: %d%n", idCount, retryCount);
    }

    private void printLatency(String description, Recorder samplesUs) {
        Latency latency = Latency.summarizeHistogram(samplesUs.getIntervalHistogram());
        out.printf(
                "%s: p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
                description, latency.p50Ms(), latency.p99Ms(), latency.maxMs());
    }
}
