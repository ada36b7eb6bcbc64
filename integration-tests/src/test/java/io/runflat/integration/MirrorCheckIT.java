package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.kafka.mirror.MirrorCheck;
import io.runflat.kafka.mirror.MirrorFlow;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts of the mirror check. One broker is both clusters, and the tests write what MirrorMaker would. */
@Timeout(300)
class MirrorCheckIT {
    private static final String POSITION_TOPIC = "mm2-offsets.a.internal";
    private static final String OTHER_TOPIC = "other";
    private static final long START_MS = System.currentTimeMillis();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;
    private static Admin admin;
    private static KafkaProducer<String, String> producer;
    private static int topicCount;

    private final Map<String, String> entries = new HashMap<>();
    private String topic;
    private String copy;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1));
        clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
        producer = clients.createProducer(Map.of());
        clients.createTopic(new NewTopic(POSITION_TOPIC, 2, (short) 1));
        clients.createTopic(new NewTopic(OTHER_TOPIC, 1, (short) 1));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster started = cluster) {
            producer.close();
            admin.close();
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @BeforeEach
    void createEntries() {
        topic = "topic" + topicCount++;
        copy = "a." + topic;
        entries.putAll(Map.of(
                "a.bootstrap.servers", clients.bootstrapServers(),
                "b.bootstrap.servers", clients.bootstrapServers(),
                "a->b.enabled", "true",
                "a.consumer.isolation.level", "read_committed",
                "b.exactly.once.source.support", "enabled"));
    }

    /** A record is a key and a digit, which is its value and its timestamp's offset. The digit 0 is a tombstone. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', emptyValue = "", textBlock = """
            delete  | ''       | ''             | -1 |
            delete  | a1 b2 c3 | a1 b2 c3       | 2  |
            delete  | a1 b2 c3 | ''             | -1 | offsets 0 to 2 are not copied
            delete  | a1 b2 c3 | a1 b2          | 1  | offsets 2 to 2 are not copied
            delete  | b2 c3    | a9 b2 c3       | 1  |
            delete  | ''       | a1 b2          | 1  | the copy differs: MirrorMaker continues at offset 2, and the source ends at 0
            delete  | c3 d4 e5 | a1 b2 e5       | 2  | the copy differs: it lacks the record at offset 0
            delete  | a1 b2 c3 | b2 c3          | 2  | the copy differs: it lacks the record at offset 0
            delete  | a1 b2 c3 | ''             | 2  | the copy differs: it lacks the record at offset 0
            delete  | a1 b2 c3 | a1 b2 c3 d4    | 2  | the copy differs: it does not end with the record at offset 2
            delete  | a1 b2 a3 | b2 a3          | 2  | the copy differs: it lacks the record at offset 0
            compact | a1 b2 a3 | b2 a3          | 2  |
            compact | a1 b2 a0 | b2             | 2  |
            compact | a3 b4 c5 | a1 b2 c5       | 2  | the copy differs: it lacks the record at offset 0
            delete  | a1 b2 c3 | a1 c3          | 2  | the copy differs: it lacks the record at offset 1
            delete  | a1 b2 c3 | a1 b2 b2 c3    | 2  | the copy differs: the source lacks the copy's record at offset 2
            delete  | a1 b2 c3 d4 | a1 c3 b2 d4 | 3  | the copy differs: it lacks the record at offset 2
            delete  | a1 b2 c3 | a1 b2 a1 b2 c3 | 2  |
            compact | a1 b2 b3 c4 | a1 b3 c4    | 3  |
            compact | a1 b3 c4 | a1 b2 b3 c4    | 2  |
            compact | a1 b2 b3 c4 | a1 b2 c4    | 3  | the copy differs: it lacks the record at offset 2
            compact | a1 b2 b0 c4 | a1 b2 c4    | 3  | the copy differs: it lacks the record at offset 2
            compact | a1 c4    | a1 b2 c4       | 1  | the copy differs: the source lacks the copy's record at offset 1
            """)
    void comparesThePositionAndBothEnds(
            String policy, String records, String copies, long position, String expectedProblem) throws Exception {
        createTopics(Map.of("cleanup.policy", policy), Map.of("cleanup.policy", policy));
        produceRecords(topic, records);
        produceRecords(copy, copies);
        storePosition(position);

        assertThat(findProblems())
                .isEqualTo(expectedProblem == null ? List.of() : List.of(topic + "-0: " + expectedProblem));
    }

    @Test
    void reportsACopyThatDiffersBetweenItsEnds() throws Exception {
        createTopics(Map.of(), Map.of());
        produceRecords(topic, "a1 b2 c3");
        produceRecords(copy, "a1 x2 c3");
        storePosition(2);

        assertThat(findProblems()).isNotEmpty();
    }

    /** The logs exceed one window of the comparison. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 500_000})
    void comparesLongLogs(int changedOffset) throws Exception {
        int recordCount = 500_010;
        createTopics(Map.of(), Map.of());
        for (int offset = 0; offset < recordCount; offset++) {
            String value = Integer.toString(offset);
            var _ = producer.send(new ProducerRecord<>(topic, 0, START_MS, null, value));
            var _ = producer.send(new ProducerRecord<>(copy, 0, START_MS, null, offset == changedOffset ? "x" : value));
        }
        producer.flush();
        storePosition(recordCount - 1);

        assertThat(findProblems())
                .isEqualTo(
                        changedOffset < 0
                                ? List.of()
                                : List.of(topic + "-0: the copy differs: it lacks the record at offset 500000"));
    }

    @Test
    void ignoresAbortedRecordsAndWaitsForOpenTransactions() throws Exception {
        createTopics(Map.of(), Map.of());
        produceRecords(topic, "a1 b2");
        produceRecords(copy, "a1 b2");
        storePosition(1);
        try (KafkaProducer<String, String> transactional =
                clients.createProducer(Map.of("transactional.id", topic, "transaction.timeout.ms", 300_000))) {
            transactional.initTransactions();
            for (String name : List.of(topic, copy)) {
                transactional.beginTransaction();
                for (String value : JavaClients.createValues(200)) {
                    var _ = transactional.send(new ProducerRecord<>(name, value));
                }
                transactional.flush();
                assertThat(findProblems()).singleElement().asString().contains("has an open transaction");
                transactional.abortTransaction();
                // The next transaction starts only after the marker of this one.
                transactional.beginTransaction();
                transactional.send(new ProducerRecord<>(OTHER_TOPIC, "other")).get();
                transactional.commitTransaction();
                assertThat(findProblems()).isEmpty();
            }
        }

        storePosition(0);
        assertThat(findProblems()).containsExactly(topic + "-0: offsets 1 to 1 are not copied");
    }

    @Test
    void copyWhoseMarkerFollowsThePositionDoesNotDiffer() throws Exception {
        createTopics(Map.of(), Map.of());
        produceRecords(topic, "a1");
        try (KafkaProducer<String, String> transactional =
                clients.createProducer(Map.of("transactional.id", topic, "transaction.timeout.ms", 300_000))) {
            transactional.initTransactions();
            transactional.beginTransaction();
            transactional
                    .send(new ProducerRecord<>(copy, 0, START_MS + 1, "a", "a1"))
                    .get();
            storePosition(0);

            assertThat(findProblems()).singleElement().asString().contains("the copy has an open transaction");
            transactional.commitTransaction();
        }
    }

    @Test
    void recordsThatAreAboutToExpireAreNotCompared() throws Exception {
        // The first record's age is above 90% of the retention, with hours left.
        Map<String, String> settings =
                Map.of("retention.ms", Long.toString(Duration.ofHours(100).toMillis()));
        createTopics(settings, settings);
        producer.send(new ProducerRecord<>(
                        topic, 0, START_MS - Duration.ofHours(95).toMillis(), "old", "old"))
                .get();
        produceRecords(topic, "a1 b2");
        produceRecords(copy, "a1 b2");
        storePosition(2);

        assertThat(findProblems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            message.timestamp.type | LogAppendTime | replaces its timestamps
            cleanup.policy         | compact       | another cleanup.policy
            retention.ms           | 3600000       | the source keeps its records longer
            """)
    void reportsSettingsThatChangeTheCopy(String name, String value, String expectedText) throws Exception {
        createTopics(Map.of(), Map.of(name, value));

        assertThat(findProblems()).singleElement().asString().contains(expectedText);
    }

    @Test
    void reportsMissingTopicsPartitionsAndEntries() throws Exception {
        assertThatThrownBy(this::findProblems).hasMessage("No topic of a is selected");
        clients.createTopic(new NewTopic(topic, 2, (short) 1));
        entries.put("topics.exclude", topic);
        assertThat(findProblems()).containsExactly(topic + ": the copy does not exist");

        clients.createTopic(new NewTopic(copy, 1, (short) 1));
        entries.remove("b.exactly.once.source.support");
        assertThat(findProblems())
                .containsExactly(
                        "the file lacks b.exactly.once.source.support=enabled",
                        topic + ": the copy has 1 partitions instead of 2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3 | 3 |
            1 | 0 |
            3 |   | has no offset
            3 | 2 | would repeat records from offset 2
            2 | 3 | would skip records before offset 3
            3 | 4 | would skip records before offset 4
            """)
    void comparesTheOffsetsOfGroups(long sourceOffset, Long targetOffset, String expectedProblem) throws Exception {
        createTopics(Map.of(), Map.of());
        produceRecords(topic, "a1 b2 c3");
        produceRecords(copy, "a1 b2 c3");
        storePosition(2);
        commitOffset(topic, sourceOffset);
        if (targetOffset != null) {
            commitOffset(copy, targetOffset);
        }

        assertThat(findProblems())
                .isEqualTo(
                        expectedProblem == null
                                ? List.of()
                                : List.of("group %s %s in %s-0".formatted(topic, expectedProblem, copy)));
    }

    private void createTopics(Map<String, String> settings, Map<String, String> copySettings) throws Exception {
        clients.createTopic(new NewTopic(topic, 1, (short) 1).configs(settings));
        clients.createTopic(new NewTopic(copy, 1, (short) 1).configs(copySettings));
    }

    private static void produceRecords(String name, String records) throws Exception {
        for (String record : records.isEmpty() ? List.<String>of() : List.of(records.split(" "))) {
            int digit = Integer.parseInt(record.substring(1));
            producer.send(new ProducerRecord<>(
                            name, 0, START_MS + digit, record.substring(0, 1), digit == 0 ? null : record))
                    .get();
        }
    }

    private void storePosition(long position) throws Exception {
        String key = "[\"MirrorSourceConnector\",{\"cluster\":\"a\",\"partition\":0,\"topic\":\"" + topic + "\"}]";
        producer.send(new ProducerRecord<>(POSITION_TOPIC, key, position < 0 ? null : "{\"offset\":" + position + "}"))
                .get();
    }

    private void commitOffset(String name, long offset) throws Exception {
        admin.alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(offset)))
                .all()
                .get();
    }

    private List<String> findProblems() throws Exception {
        return MirrorCheck.checkFlow(
                        new MirrorFlow(entries, "a", "b"), topic::equals, topic::equals, MirrorCheck.Scope.ALL_RECORDS)
                .problems();
    }
}
