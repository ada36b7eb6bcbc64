package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.connect.mirror.MirrorMaker;
import org.apache.kafka.tools.consumer.group.ConsumerGroupCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations/second-site.md, with that page's files, pattern and commands. */
@Timeout(1_200)
class SecondSiteIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(4);
    private static final String TOPIC = "orders";
    private static final String PRIMARY_COPY = "primary.orders";
    private static final String SECONDARY_COPY = "secondary.orders";

    /** MirrorMaker's default would exclude this name. */
    private static final String GROUP_ID = "connect-billing";

    private static final String UNTRANSLATABLE_GROUP_ID = "audit";
    private static final int PARTITION_COUNT = 3;
    private static final int RECORD_COUNT = 600;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private LocalCluster primaryCluster;
    private JavaClients primary;
    private JavaClients secondary;
    private ManualPage page;
    private ExternalCommand mirrorMaker;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void failoverAndFailbackSkipNoRecord() throws Exception {
        primaryCluster = startCluster("primary");
        LocalCluster secondaryCluster = startCluster("secondary");
        primary = new JavaClients(primaryCluster.getBootstrapServers());
        secondary = new JavaClients(secondaryCluster.getBootstrapServers());
        page = new ManualPage(
                "second-site.md",
                Map.of(
                        "primary:9092",
                        primary.bootstrapServers(),
                        "secondary:9092",
                        secondary.bootstrapServers(),
                        "billing",
                        GROUP_ID));
        for (JavaClients site : List.of(primary, secondary)) {
            site.createTopic(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3));
        }
        createUntranslatableOffset();
        startMirrorMaker("secondary");

        // Normal operation.
        Application original = new Application(primary, GROUP_ID, "original");
        produceAbortedValues(primary);
        original.produceAndConsumeValues();
        Set<String> translatedValues = Set.copyOf(original.acknowledgedValues);
        waitUntilMirrored(primary, secondary, PRIMARY_COPY);
        waitUntilTranslated(secondary, PRIMARY_COPY);

        // MirrorMaker is killed first, so that some acknowledged records are not mirrored.
        original.runLoadUntil(() -> secondary.readCommittedValues(PRIMARY_COPY).size() > 2 * RECORD_COUNT);
        original.sendValues();
        mirrorMaker.close();
        mirrorMaker.expectExit();
        int acknowledgedCount = original.acknowledgedValues.size();
        original.runLoadUntil(() -> original.acknowledgedValues.size() > acknowledgedCount + RECORD_COUNT);
        // The group then lags in each partition.
        original.produceValues();
        original.sendValues();
        primaryCluster.killAllNodes();
        original.close();

        // Failover.
        List<String> mirroredValues = secondary.readCommittedValues(PRIMARY_COPY);
        assertThat(subtractValues(original.acknowledgedValues, Set.copyOf(mirroredValues)))
                .as("acknowledged values that are not mirrored")
                .isNotEmpty();
        assertThat(readOffsets(secondary, UNTRANSLATABLE_GROUP_ID)).isEmpty();
        Application untranslated = new Application(secondary, UNTRANSLATABLE_GROUP_ID, "unused");
        Application failover = new Application(secondary, GROUP_ID, "failover");
        produceAbortedValues(secondary);
        failover.produceAndConsumeValues();
        failover.consumeValues(subtractValues(Set.copyOf(mirroredValues), Set.copyOf(original.consumedValues)));
        untranslated.consumeValues(Set.copyOf(mirroredValues));
        untranslated.close();

        // Failback, steps 1 to 3.
        primaryCluster.startAllNodes();
        startMirrorMaker("secondary");
        failover.produceAndConsumeValues();
        waitUntilMirrored(primary, secondary, PRIMARY_COPY);
        Set<String> storedValues = Set.copyOf(primary.readCommittedValues(TOPIC));
        failover.consumeValues(subtractValues(storedValues, Set.copyOf(original.consumedValues)));
        failover.leaveGroup();
        waitUntilCheckPasses("secondary");
        assertThat(primary.readCommittedValues(SECONDARY_COPY)).isEqualTo(secondary.readCommittedValues(TOPIC));
        waitUntilTranslated(primary, SECONDARY_COPY);

        // Failback, step 4.
        Application failback = new Application(primary, GROUP_ID, "failback");
        failback.produceAndConsumeValues();
        failback.consumeToEnd();
        waitUntilMirrored(primary, secondary, PRIMARY_COPY);

        assertStoredOnce(primary, original, failback);
        assertStoredOnce(secondary, failover);
        assertThat(primary.readCommittedValues(SECONDARY_COPY)).isEqualTo(secondary.readCommittedValues(TOPIC));
        assertThat(listOrderTopics(primary)).containsExactlyInAnyOrder(TOPIC, SECONDARY_COPY);
        assertThat(listOrderTopics(secondary)).containsExactlyInAnyOrder(TOPIC, PRIMARY_COPY);
        assertThat(Stream.concat(
                        primary.readTopic(SECONDARY_COPY).stream(), secondary.readTopic(PRIMARY_COPY).stream()))
                .as("the copies, read with read_uncommitted")
                .noneMatch(record -> record.value().startsWith("aborted"));
        assertThat(failover.consumedValues).doesNotHaveDuplicates().noneMatch(translatedValues::contains);
        Set<String> expectedValues = subtractValues(storedValues, Set.copyOf(original.consumedValues));
        expectedValues.addAll(failback.acknowledgedValues);
        assertThat(failback.consumedValues.stream().sorted().toList())
                .as("the values after the group's last commit on the primary")
                .isEqualTo(expectedValues.stream().sorted().toList());
        TestCluster.assertNoNodeHasCrashed(primaryCluster);
        TestCluster.assertNoNodeHasCrashed(secondaryCluster);

        rebuildSecondary(secondaryCluster, failback);
    }

    /** The new topic grows past MirrorMaker's positions in its predecessor before MirrorMaker reads it. */
    private void rebuildSecondary(LocalCluster secondaryCluster, Application application) throws Exception {
        mirrorMaker.close();
        mirrorMaker.expectExit();
        secondaryCluster.killAllNodes();
        secondaryCluster.getNodes().forEach(node -> secondaryCluster.wipeDisk(node.id()));
        secondaryCluster.startAllNodes();
        secondary.createTopic(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3));
        List<String> values = JavaClients.createValues(4 * RECORD_COUNT);
        secondary.produceValues(TOPIC, values, Map.of());
        try (ExternalCommand check = startCheck("secondary")) {
            assertThat(check.expectExitCode(3).readOutput()).contains("orders-0: the copy differs");
        }

        startMirrorMaker("secondary2");
        waitUntilCheckPasses("secondary2");

        assertThat(primary.readCommittedValues("secondary2.orders")).isEqualTo(secondary.readCommittedValues(TOPIC));
        application.leaveGroup();
        ExternalCommand.runKafkaTool(
                directory, ConsumerGroupCommand.class, findArguments("kafka-consumer-groups.sh", "secondary2"));
        assertThat(readOffsets(primary, GROUP_ID)).containsKey(new TopicPartition("secondary2.orders", 0));
        new Application(primary, GROUP_ID, "rebuilt").consumeValues(Set.copyOf(values));
    }

    private LocalCluster startCluster(String name) throws IOException {
        LocalCluster cluster = LocalCluster.startCluster(
                TestCluster.createOptions(Files.createDirectory(directory.resolve(name)), 3, 1)
                        .setProperty(Node::isBroker, "auto.create.topics.enable", "false")
                        .setStartTimeout(TIMEOUT));
        resources.add(cluster);
        return cluster;
    }

    private void startMirrorMaker(String secondaryAlias) throws IOException {
        Path settings = Files.writeString(
                directory.resolve("mm2.properties"), page.findMirrorMakerFile().replace("secondary", secondaryAlias));
        mirrorMaker = new ExternalCommand(
                directory,
                ExternalCommand.buildJavaCommand(System.getProperty("java.class.path"), MirrorMaker.class),
                settings);
        resources.add(mirrorMaker);
    }

    /** Commits an offset below the first record that MirrorMaker can copy. */
    private void createUntranslatableOffset() throws Exception {
        TopicPartition partition = new TopicPartition(TOPIC, 0);
        try (KafkaProducer<String, String> producer = primary.createProducer(Map.of());
                Admin admin = primary.createAdmin()) {
            producer.send(new ProducerRecord<>(TOPIC, 0, null, "deleted")).get();
            admin.alterConsumerGroupOffsets(UNTRANSLATABLE_GROUP_ID, Map.of(partition, new OffsetAndMetadata(0)))
                    .all()
                    .get();
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }
    }

    private static void produceAbortedValues(JavaClients site) throws Exception {
        try (KafkaProducer<String, String> producer = site.createProducer(Map.of("transactional.id", "aborted"))) {
            producer.initTransactions();
            producer.beginTransaction();
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                producer.send(new ProducerRecord<>(TOPIC, partition, null, "aborted"))
                        .get();
            }
            producer.abortTransaction();
        }
    }

    /** Waits until {@code copyTopic} has the source's committed values, once each and in the same order. */
    private void waitUntilMirrored(JavaClients source, JavaClients target, String copyTopic) throws Exception {
        waitUntil(
                copyTopic + " equals its source",
                () -> listOrderTopics(target).contains(copyTopic)
                        && target.readCommittedValues(copyTopic).equals(source.readCommittedValues(TOPIC)));
    }

    private ExternalCommand startCheck(String secondaryAlias) throws IOException {
        return new ExternalCommand(directory, ExternalCommand.LAUNCHER, findArguments("runflat", secondaryAlias));
    }

    private List<String> findArguments(String program, String secondaryAlias) throws IOException {
        return page.findArguments(program).stream()
                .map(word -> word.replace("secondary", secondaryAlias))
                .toList();
    }

    private void waitUntilCheckPasses(String secondaryAlias) throws Exception {
        waitUntil("the check passes; see its output in " + directory, () -> {
            try (ExternalCommand check = startCheck(secondaryAlias)) {
                return check.expectExit().getExitCode() == 0;
            }
        });
    }

    /** Waits until each partition of {@code copyTopic} has a lag of 0 or 1 at {@code site}. */
    private void waitUntilTranslated(JavaClients site, String copyTopic) throws Exception {
        List<String> arguments =
                List.of("--bootstrap-server", site.bootstrapServers(), "--describe", "--group", GROUP_ID);
        Pattern row = Pattern.compile(GROUP_ID + " +" + Pattern.quote(copyTopic) + "( +\\d+){3} +[01] ");
        waitUntil(
                GROUP_ID + " has an offset in " + copyTopic,
                () -> readOffsets(site, GROUP_ID).keySet().stream()
                        .anyMatch(partition -> partition.topic().equals(copyTopic)));
        waitUntil(
                GROUP_ID + " has a lag of at most 1 in " + copyTopic,
                () -> row.matcher(ExternalCommand.runKafkaTool(directory, ConsumerGroupCommand.class, arguments))
                                .results()
                                .count()
                        == PARTITION_COUNT);
    }

    private void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("Timed out after %s waiting until %s%n%s%s"
                        .formatted(TIMEOUT, description, mirrorMaker.readOutput(), mirrorMaker.readErrors()));
            }
            Waits.sleepFor(Duration.ofMillis(100));
        }
    }

    /** Asserts that the site's topic has each acknowledged value of {@code applications}, and only values they sent. */
    private static void assertStoredOnce(JavaClients site, Application... applications) {
        List<String> values = site.readCommittedValues(TOPIC);
        assertThat(values).doesNotHaveDuplicates();
        Set<String> unexpectedValues = new HashSet<>(values);
        for (Application application : applications) {
            assertThat(subtractValues(application.acknowledgedValues, Set.copyOf(values)))
                    .as("lost values")
                    .isEmpty();
            unexpectedValues.removeAll(application.sentValues);
        }
        assertThat(unexpectedValues).isEmpty();
    }

    private static Set<String> subtractValues(Set<String> values, Set<String> excludedValues) {
        Set<String> result = new HashSet<>(values);
        result.removeAll(excludedValues);
        return result;
    }

    private static List<String> listOrderTopics(JavaClients site) throws Exception {
        try (Admin admin = site.createAdmin()) {
            return admin.listTopics().names().get().stream()
                    .filter(name -> name.endsWith(TOPIC))
                    .toList();
        }
    }

    private static Map<TopicPartition, OffsetAndMetadata> readOffsets(JavaClients site, String groupId)
            throws Exception {
        try (Admin admin = site.createAdmin()) {
            return admin.listConsumerGroupOffsets(groupId)
                    .partitionsToOffsetAndMetadata()
                    .get();
        }
    }

    /** A producer and a consumer at one site. The consumer commits after each poll that returns records. */
    private final class Application implements AutoCloseable {
        private static final int BATCH_RECORD_COUNT = 60;

        final Set<String> sentValues = new HashSet<>();
        final Set<String> acknowledgedValues = ConcurrentHashMap.newKeySet();
        final List<String> consumedValues = new ArrayList<>();

        private final String valuePrefix;
        private final KafkaProducer<String, String> producer;
        private final KafkaConsumer<String, String> consumer;

        Application(JavaClients site, String groupId, String valuePrefix) throws IOException {
            this.valuePrefix = valuePrefix;
            Properties settings = new Properties();
            settings.load(new StringReader(page.findText("```properties\n([^`]*)")));
            settings.putAll(Map.of(
                    "bootstrap.servers", site.bootstrapServers(), "group.id", groupId, "enable.auto.commit", "false"));
            // The restarted primary accepts no translated offset until the killed member's session has expired.
            settings.put("session.timeout.ms", "20000");
            consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
            consumer.subscribe(Pattern.compile(page.findText("pattern `([^`]*)`")));
            producer = site.createProducer(Map.of());
            resources.add(this);
        }

        /** Sends values to every partition, without waiting for their acknowledgments. */
        void sendValues() {
            for (int index = 0; index < BATCH_RECORD_COUNT; index++) {
                String value = valuePrefix + "-" + sentValues.size();
                sentValues.add(value);
                var _ = producer.send(
                        new ProducerRecord<>(TOPIC, index % PARTITION_COUNT, value, value), (_, error) -> {
                            if (error == null) {
                                acknowledgedValues.add(value);
                            }
                        });
            }
        }

        void produceValues() {
            for (int count = 0; count < RECORD_COUNT; count += BATCH_RECORD_COUNT) {
                sendValues();
            }
            producer.flush();
            assertThat(subtractValues(sentValues, acknowledgedValues))
                    .as("failed sends")
                    .isEmpty();
        }

        void produceAndConsumeValues() throws Exception {
            produceValues();
            consumeValues(acknowledgedValues);
        }

        void consumeValues(Set<String> expectedValues) throws Exception {
            waitUntil("the consumer has received " + expectedValues.size() + " expected values", () -> {
                pollValues();
                return Set.copyOf(consumedValues).containsAll(expectedValues);
            });
        }

        void consumeToEnd() throws Exception {
            assertThat(consumer.assignment()).hasSize(2 * PARTITION_COUNT);
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
            waitUntil("the consumer has reached " + endOffsets, () -> {
                pollValues();
                return endOffsets.entrySet().stream()
                        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
        }

        void runLoadUntil(Callable<Boolean> condition) throws Exception {
            waitUntil("the load has produced enough records", () -> {
                sendValues();
                pollValues();
                return condition.call();
            });
        }

        void leaveGroup() {
            consumer.close();
        }

        private void pollValues() {
            int previousCount = consumedValues.size();
            consumer.poll(Duration.ofMillis(100)).forEach(record -> consumedValues.add(record.value()));
            if (consumedValues.size() > previousCount) {
                consumer.commitSync();
            }
        }

        @Override
        public void close() {
            producer.close(Duration.ZERO);
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }
}
