package io.runflat.integration;

import static io.runflat.integration.RegisterWriters.PARTITION;
import static io.runflat.integration.RegisterWriters.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.integration.RegisterHistory.Operation;
import io.runflat.integration.RegisterWriters.Writer;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The Java client and librdkafka write settings and offsets with short timeouts, while brokers and controllers pause
 * and controllers are elected.
 */
@Timeout(1_800)
class LinearizabilityIT {
    private static final int FAULT_COUNT = Integer.getInteger("runflat.linearizability.faults", 20);
    private static final long SEED = Long.getLong("runflat.linearizability.seed", 1);
    private static final int REGISTER_COUNT_PER_KIND = 3;
    private static final List<Integer> TIMEOUTS_MS = List.of(150, 700, 700, 5_000);

    /** Never paused, so that the test can find the active controller. */
    private static final int ADMIN_BROKER_ID = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final SplittableRandom random = new SplittableRandom(SEED);
    private final AtomicLong nextValue = new AtomicLong(1_000_000);
    private final Map<String, RegisterHistory> histories = new TreeMap<>();
    private final List<Runnable> clientLoops = new ArrayList<>();
    private volatile boolean running = true;

    @Test
    void settingsAndOffsetsAreLinearizableUnderPausesAndElections() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 3)
                        .setProperty(node -> node.isBroker(), "num.shards", "2"));
                RegisterWriters writers = new RegisterWriters(cluster, directory)) {
            Admin admin = writers.createAdmin(ADMIN_BROKER_ID);
            admin.createTopics(List.of(new NewTopic(PARTITION.topic(), 1, (short) 3)))
                    .all()
                    .get();
            for (int index = 0; index < REGISTER_COUNT_PER_KIND; index++) {
                addSetting("topic-" + index, cluster, writers, /* hasConcurrentWriters= */ index == 0);
                addOffset("group-" + index, writers, /* hasConcurrentWriters= */ index == 0);
            }
            List<CompletableFuture<Void>> completions = clientLoops.stream()
                    .map(loop -> CompletableFuture.runAsync(loop, task -> new Thread(task).start()))
                    .toList();
            try {
                for (int index = 0; index < FAULT_COUNT; index++) {
                    injectFault(cluster, admin, index);
                    Waits.sleepFor(Duration.ofMillis(random.nextInt(1_000, 2_500)));
                }
            } finally {
                running = false;
            }
            completions.forEach(CompletableFuture::join);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
        histories.forEach((name, history) -> System.out.println(name + ": " + history.getReadCount() + " reads, "
                + history.getWrites().stream()
                        .collect(Collectors.groupingBy(Operation::description, TreeMap::new, Collectors.counting()))));
        assertThat(histories).allSatisfy((name, history) -> {
            assertThat(history.findViolations()).as(name).isEmpty();
            assertThat(history.getReadCount()).as(name).isGreaterThan(FAULT_COUNT);
            assertThat(history.getWrites()).as(name).anyMatch(write -> !write.isSuccessful());
            assertThat(history.getWrites())
                    .as(name)
                    .filteredOn(Operation::isSuccessful)
                    .hasSizeGreaterThan(FAULT_COUNT / 2);
        });
    }

    private void injectFault(LocalCluster cluster, Admin admin, int index) throws Exception {
        int brokerId = random.nextInt(1, ADMIN_BROKER_ID);
        switch (index % 5) {
            case 0, 2 -> pauseNode(cluster, brokerId, random.nextInt(400, 1_400));
            case 1 -> pauseNode(cluster, findActiveController(admin), random.nextInt(400, 3_000));
            case 3 -> pauseNode(cluster, brokerId, random.nextInt(3_000, 5_000));
            default -> {
                int controllerId = findActiveController(admin);
                cluster.pauseNode(brokerId);
                Waits.sleepFor(Duration.ofMillis(900));
                cluster.killNode(controllerId);
                cluster.resumeNode(brokerId);
                cluster.startNode(controllerId);
            }
        }
    }

    private static int findActiveController(Admin admin) throws ExecutionException, InterruptedException {
        return admin.describeMetadataQuorum().quorumInfo().get().leaderId();
    }

    private static void pauseNode(LocalCluster cluster, int nodeId, int durationMs) {
        cluster.pauseNode(nodeId);
        Waits.sleepFor(Duration.ofMillis(durationMs));
        cluster.resumeNode(nodeId);
    }

    private void addSetting(String topic, LocalCluster cluster, RegisterWriters writers, boolean hasConcurrentWriters)
            throws Exception {
        new JavaClients(cluster.getBootstrapServers()).createTopic(new NewTopic(topic, 1, (short) 3));
        Admin reader = writers.createAdmin(ADMIN_BROKER_ID);
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        addRegister(
                topic,
                Stream.of(1, 2, 3).map(writers::createJavaSettingWriter).toList(),
                startLibrdkafka(writers, "set"),
                hasConcurrentWriters,
                () -> Long.parseLong(reader.describeConfigs(List.of(resource))
                        .all()
                        .get()
                        .get(resource)
                        .get("retention.ms")
                        .value()));
    }

    private void addOffset(String groupId, RegisterWriters writers, boolean hasConcurrentWriters) throws IOException {
        Admin reader = writers.createAdmin(ADMIN_BROKER_ID);
        addRegister(
                groupId,
                Stream.of(1, 2).map(writers::createJavaOffsetWriter).toList(),
                startLibrdkafka(writers, "alter"),
                hasConcurrentWriters,
                () -> reader.listConsumerGroupOffsets(groupId)
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .get(PARTITION)
                        .offset());
    }

    private static List<Writer> startLibrdkafka(RegisterWriters writers, String operation) throws IOException {
        List<Writer> started = new ArrayList<>();
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            started.add(writers.startLibrdkafka(brokerId).getWriter(operation));
        }
        return started;
    }

    private void addRegister(
            String name,
            List<Writer> javaWriters,
            List<Writer> librdkafkaWriters,
            boolean hasConcurrentWriters,
            Callable<Long> reader) {
        RegisterHistory history = new RegisterHistory();
        histories.put(name, history);
        List<Writer> allWriters =
                Stream.concat(javaWriters.stream(), librdkafkaWriters.stream()).toList();
        for (Writer writer : allWriters) {
            assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> writeValue(name, writer, 30_000)))
                    .isTrue();
        }
        for (List<Writer> group :
                hasConcurrentWriters ? List.of(javaWriters, librdkafkaWriters) : List.of(allWriters)) {
            SplittableRandom loopRandom = random.split();
            clientLoops.add(() -> {
                while (running) {
                    int timeoutMs = TIMEOUTS_MS.get(loopRandom.nextInt(TIMEOUTS_MS.size()));
                    writeValue(name, group.get(loopRandom.nextInt(group.size())), timeoutMs);
                    Waits.sleepFor(Duration.ofMillis(loopRandom.nextInt(60)));
                }
            });
        }
        clientLoops.add(() -> {
            while (running) {
                readValue(history, reader);
                Waits.sleepFor(Duration.ofMillis(10));
            }
        });
    }

    private boolean writeValue(String name, Writer writer, int timeoutMs) {
        long value = nextValue.incrementAndGet();
        long startNanos = System.nanoTime();
        String outcome = writer.writeValue(name, value, timeoutMs);
        histories
                .get(name)
                .addWrite(new Operation(value, startNanos, System.nanoTime(), outcome.equals(SUCCESS), outcome));
        return outcome.equals(SUCCESS);
    }

    private static void readValue(RegisterHistory history, Callable<Long> reader) {
        long startNanos = System.nanoTime();
        try {
            long value = reader.call();
            history.addRead(value, startNanos, System.nanoTime());
        } catch (ExecutionException _) {
            // A failed read constrains nothing.
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }
}
