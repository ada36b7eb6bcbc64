package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;

/**
 * What a {@link StoredFormatFixture} has from version 4 on: transactions with offsets in the checkpoint and in the WAL,
 * a group of the consumer protocol with a static member, and a tiered topic whose records are evicted.
 */
final class Version4Fixture {
    static final int VERSION = 4;

    private static final String TRANSACTIONAL_TOPIC = "transactional";
    private static final String TIERED_TOPIC = "tiered";
    static final List<String> TOPICS = List.of(TRANSACTIONAL_TOPIC, TIERED_TOPIC);

    /** Each is a transactional ID, and the ID of the group whose offset its transactions commit. */
    private static final String CHECKPOINTED_ID = "checkpointed";

    private static final String REPLAYED_ID = "replayed";
    private static final String GROUP_ID = "consumer-protocol";
    private static final String INSTANCE_ID = "static-member";
    private static final TopicPartition TIERED_PARTITION = new TopicPartition(TIERED_TOPIC, 0);
    private static final List<String> TIERED_VALUES = JavaClients.createValues(1_000);
    private static final int GROUP_OFFSET = 400;
    private static final int COMMITTED_OFFSET = 7;
    private static final int ABORTED_OFFSET = 9;

    private Version4Fixture() {}

    static ClusterOptions addSettings(ClusterOptions options) {
        return options.useDirectoryStore()
                .setProperty(
                        Node::isBroker,
                        "transactional.id.expiration.ms",
                        Long.toString(Duration.ofDays(36_500).toMillis()));
    }

    static void writeCheckpointedData(JavaClients clients) throws Exception {
        clients.createTopic(new NewTopic(TRANSACTIONAL_TOPIC, 1, (short) 1));
        clients.createTopic(new NewTopic(TIERED_TOPIC, 1, (short) 1).configs(TieredCluster.TOPIC_SETTINGS));
        clients.produceValues(TIERED_TOPIC, TIERED_VALUES, Map.of());
        writeTransactions(clients, CHECKPOINTED_ID);
        try (Admin admin = clients.createAdmin()) {
            TieredCluster.waitUntil(
                    TIERED_TOPIC + " is evicted", () -> getLocalStartOffset(admin) == TIERED_VALUES.size());
        }
    }

    static void writeReplayedData(JavaClients clients) throws Exception {
        writeTransactions(clients, REPLAYED_ID);
        try (KafkaConsumer<String, String> consumer = createStaticMember(clients)) {
            assertThat(pollValues(consumer, TIERED_VALUES.size())).isEqualTo(TIERED_VALUES);
            consumer.commitSync(Map.of(TIERED_PARTITION, new OffsetAndMetadata(GROUP_OFFSET)));
        }
    }

    /** Must run within a session timeout of the broker's start. */
    static void assertDataIsComplete(JavaClients clients, TransactionState expectedState) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            assertGroupIsComplete(clients, admin);
            assertTransactionsAreComplete(admin, CHECKPOINTED_ID, expectedState);
            assertTransactionsAreComplete(admin, REPLAYED_ID, expectedState);
            assertThat(getLocalStartOffset(admin)).isEqualTo(TIERED_VALUES.size());
        }
        assertThat(clients.readTopic(TIERED_TOPIC)).map(ConsumerRecord::value).isEqualTo(TIERED_VALUES);
        assertThat(clients.readTopic(TRANSACTIONAL_TOPIC))
                .map(ConsumerRecord::value)
                .containsExactly(
                        "checkpointed-committed", "checkpointed-aborted", "replayed-committed", "replayed-aborted");

        writeTransactions(clients, CHECKPOINTED_ID);
        TieredCluster.waitUntil(
                "the new transaction is readable",
                () -> clients.readCommittedValues(TRANSACTIONAL_TOPIC).size() >= 3);
        assertThat(clients.readCommittedValues(TRANSACTIONAL_TOPIC))
                .containsExactly("checkpointed-committed", "replayed-committed", "checkpointed-committed");
    }

    private static void assertGroupIsComplete(JavaClients clients, Admin admin) throws Exception {
        ConsumerGroupDescription group =
                admin.describeConsumerGroups(List.of(GROUP_ID)).all().get().get(GROUP_ID);
        assertThat(group.type()).isEqualTo(GroupType.CONSUMER);
        assertThat(group.members()).singleElement().satisfies(member -> {
            assertThat(member.groupInstanceId()).contains(INSTANCE_ID);
            assertThat(member.assignment().topicPartitions()).containsExactly(TIERED_PARTITION);
        });
        List<String> expected = TIERED_VALUES.subList(GROUP_OFFSET, TIERED_VALUES.size());
        try (KafkaConsumer<String, String> consumer = createStaticMember(clients)) {
            assertThat(pollValues(consumer, expected.size())).isEqualTo(expected);
        }
    }

    private static void assertTransactionsAreComplete(
            Admin admin, String transactionalId, TransactionState expectedState) throws Exception {
        TransactionDescription transaction = admin.describeTransactions(List.of(transactionalId))
                .description(transactionalId)
                .get();
        assertThat(transaction.state()).isEqualTo(expectedState);
        Map<TopicPartition, OffsetAndMetadata> offsets = admin.listConsumerGroupOffsets(transactionalId)
                .partitionsToOffsetAndMetadata()
                .get();
        assertThat(offsets).isEqualTo(Map.of(TIERED_PARTITION, new OffsetAndMetadata(COMMITTED_OFFSET)));
    }

    private static void writeTransactions(JavaClients clients, String transactionalId) throws Exception {
        try (KafkaProducer<String, String> producer =
                clients.createProducer(Map.of("transactional.id", transactionalId))) {
            producer.initTransactions();
            beginTransaction(producer, transactionalId, transactionalId + "-committed", COMMITTED_OFFSET);
            producer.commitTransaction();
            beginTransaction(producer, transactionalId, transactionalId + "-aborted", ABORTED_OFFSET);
            producer.abortTransaction();
        }
    }

    @SuppressWarnings("removal") // The group has no member that could supply its metadata.
    private static void beginTransaction(
            KafkaProducer<String, String> producer, String groupId, String value, int offset) throws Exception {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(TRANSACTIONAL_TOPIC, value)).get();
        producer.sendOffsetsToTransaction(
                Map.of(TIERED_PARTITION, new OffsetAndMetadata(offset)), new ConsumerGroupMetadata(groupId));
    }

    private static KafkaConsumer<String, String> createStaticMember(JavaClients clients) {
        KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of(
                "group.id",
                GROUP_ID,
                "group.protocol",
                "consumer",
                "group.instance.id",
                INSTANCE_ID,
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false));
        consumer.subscribe(List.of(TIERED_TOPIC));
        return consumer;
    }

    private static List<String> pollValues(KafkaConsumer<String, String> consumer, int valueCount) {
        List<String> values = new ArrayList<>();
        TieredCluster.waitUntil("the consumer has " + valueCount + " values", () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            return values.size() >= valueCount;
        });
        return values;
    }

    private static long getLocalStartOffset(Admin admin) {
        return TieredCluster.listOffset(admin, TIERED_TOPIC, OffsetSpec.earliestLocal());
    }
}
