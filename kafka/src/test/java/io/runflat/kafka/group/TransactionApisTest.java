package io.runflat.kafka.group;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.runflat.groups.GroupCluster;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TransactionApisTest {
    private static final String ID = "payments";
    private static final long CLOSE_DELAY_NANOS = 200_000_000;

    private final GroupCluster cluster = new GroupCluster(1);
    private WireClient client = new WireClient(cluster, 0);
    private final InitProducerIdResponseData producer = initProducer(ID);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void commitsOffsetsInEveryVersion(int version) {
        if (version < 5) {
            assertThat(commitOffset(version))
                    .isEqualTo(version < 4 ? Errors.INVALID_TXN_STATE : Errors.TRANSACTION_ABORTABLE);
            assertThat(addOffsets(version)).isEqualTo(Errors.NONE);
        }
        assertThat(commitOffset(version)).isEqualTo(Errors.NONE);
        assertThat(fetchOffset(false).committedOffset()).isEqualTo(-1);
        assertThat(fetchOffset(true).errorCode()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT.code());

        EndTxnResponseData end = commitTransaction(Math.min(version, 5));
        assertThat(end.errorCode()).isZero();
        assertThat(end.producerEpoch()).isEqualTo((short) (version < 5 ? -1 : 1));
        assertThat(fetchOffset(true).committedOffset()).isEqualTo(42);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void fencedProducerGetsAnErrorThatItsVersionKnows(int version) {
        initProducer(ID);
        Errors error = version < 2 ? Errors.INVALID_PRODUCER_EPOCH : Errors.PRODUCER_FENCED;
        assertThat(addPartitions(version, "orders")).containsExactly(error);
        assertThat(addOffsets(version)).isEqualTo(error);
        assertThat(commitTransaction(version).errorCode()).isEqualTo(error.code());
        assertThat(commitOffset(version)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    }

    /** The transaction has started on another coordinator while the connections were idle. */
    @ParameterizedTest
    @EnumSource(names = {"KAFKAJS", "OTHER", "KAFKA_PYTHON", "LIKE_KAFKA_PYTHON"})
    void clientWithoutRetriesCommitsOnAnIdleConnectionOnceItIsConfirmed(ClientSoftware software) {
        WireClient offsetConnection = createConnection(software);
        WireClient endConnection = createConnection(software);
        startSecondTransactionElsewhere();

        client = offsetConnection;
        assertThat(commitOffset(1)).isEqualTo(Errors.NONE);
        client = endConnection;
        assertThat(commitTransaction(1).errorCode()).isZero();
        assertThat(describeTransaction(ID).transactionState()).endsWith("Commit");
    }

    /** The idle connection is newer than the producer's last request on another one, so it has no abandoned request. */
    @ParameterizedTest
    @EnumSource(names = {"KAFKAJS", "OTHER", "KAFKA_PYTHON", "LIKE_KAFKA_PYTHON"})
    void clientWithoutRetriesCommitsAfterAReconnectToTheSameCoordinator(ClientSoftware software) {
        client.software = software;
        startSecondTransaction();
        client = createConnection(software);
        cluster.runForMs(1_000);

        assertThat(commitOffset(1)).isEqualTo(Errors.NONE);
        assertThat(commitTransaction(1).errorCode()).isZero();
        assertThat(describeTransaction(ID).transactionState()).endsWith("Commit");
    }

    /** A fix must close the connection at the election, since the request then looks like a new one of KafkaJS. */
    @Test
    @ExpectedToFail(value = "delayed-request-of-an-unrecognized-producer", withExceptions = AssertionError.class)
    void delayedCommitWithoutASoftwareNameStaysOutOfATransactionOfAnotherCoordinator() {
        WireClient endConnection = createConnection(ClientSoftware.OTHER);
        startSecondTransactionElsewhere();

        client = endConnection;
        assertThatThrownBy(() -> commitTransaction(1)).hasStackTraceContaining("an earlier transaction");
        assertThat(describeTransaction(ID).transactionState()).isEqualTo("Ongoing");
    }

    @Test
    void kafkaPythonGetsNoRetriableErrorForItsOffsets() {
        client.software = ClientSoftware.KAFKA_PYTHON;
        assertThat(addOffsets(1)).isEqualTo(Errors.NONE);
        cluster.suspendCoordinator(0);
        cluster.getShards(0).getShards().getFirst().getLoop().scheduleMs(3_000, cluster::resumeCommits);
        assertThat(commitOffset(1)).isEqualTo(Errors.NONE);

        cluster.moveCoordinator(1);

        assertThatThrownBy(() -> commitOffset(1)).hasStackTraceContaining("cannot handle NOT_COORDINATOR");
    }

    /** The producer has repeated both requests on another connection, and has left these open. */
    @ParameterizedTest
    @EnumSource
    void delayedRequestsOfAnyClientStayOutOfTheNextTransaction(ClientSoftware software) {
        assertDelayedRequestsAreRejected(software, () -> {});
    }

    @ParameterizedTest
    @EnumSource
    void delayedRequestsStayOutOfATransactionThatHasReturnedToItsCoordinator(ClientSoftware software) {
        assertDelayedRequestsAreRejected(software, () -> {
            cluster.moveCoordinator(1);
            cluster.moveCoordinator(0);
        });
    }

    private void assertDelayedRequestsAreRejected(ClientSoftware software, Runnable fault) {
        WireClient offsetConnection = createConnection(software);
        WireClient endConnection = createConnection(software);
        startSecondTransaction();
        fault.run();

        client = offsetConnection;
        assertThatThrownBy(() -> commitOffset(1)).hasStackTraceContaining("an earlier transaction");
        client = endConnection;
        assertThatThrownBy(() -> commitTransaction(1)).hasStackTraceContaining("an earlier transaction");
        assertThat(describeTransaction(ID).transactionState()).isEqualTo("Ongoing");
    }

    @Test
    @ExpectedToFail(value = "clients-22-kafkajs-restart-waits-for-timeout", withExceptions = AssertionError.class)
    void memberWithoutRequireStableDoesNotWaitForTheTimeoutOfADeadProducer() {
        assertThat(addOffsets(1)).isEqualTo(Errors.NONE);
        assertThat(commitOffset(1)).isEqualTo(Errors.NONE);
        client.closeTimeNanos = client.getMonotonicNanos();
        client = createConnection(ClientSoftware.KAFKAJS);
        client.hasJoinedGroup = true;
        cluster.runForMs(10_000);

        assertThat(fetchOffsets(false, 4).errorCode()).isZero();
    }

    /** librdkafka, under any name, can keep the connection open after a timeout, so a confirmation proves nothing. */
    @ParameterizedTest
    @CsvSource({"OTHER, true", "LIBRDKAFKA, false", "OTHER_NAMED, false"})
    void delayedRequestsStayOutOfTheNextTransaction(ClientSoftware software, boolean closes) {
        WireClient offsetConnection = createConnection(software);
        WireClient endConnection = createConnection(software);
        startSecondTransactionElsewhere();

        client = offsetConnection;
        client.closeTimeNanos = closes ? client.getMonotonicNanos() + CLOSE_DELAY_NANOS : Long.MAX_VALUE;
        if (closes) {
            assertThat(commitOffset(1)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
        } else {
            assertThatThrownBy(() -> commitOffset(1)).hasStackTraceContaining("an earlier transaction");
        }
        client = endConnection;
        client.closeTimeNanos = closes ? client.getMonotonicNanos() + CLOSE_DELAY_NANOS : Long.MAX_VALUE;
        assertThatThrownBy(() -> commitTransaction(1)).hasStackTraceContaining("an earlier transaction");
        assertThat(describeTransaction(ID).transactionState()).isEqualTo("Ongoing");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 6})
    void memberWithoutRequireStableWaitsForPendingOffsets(int version) {
        assertThat(commitOffset(5)).isEqualTo(Errors.NONE);
        assertThat(fetchOffsets(false, version).topics().getFirst().partitions())
                .extracting("errorCode", "committedOffset")
                .containsExactly(tuple((short) 0, -1L));

        client.hasJoinedGroup = true;
        OffsetFetchResponseData response = fetchOffsets(false, version);
        assertThat(
                        version == 1
                                ? response.topics()
                                        .getFirst()
                                        .partitions()
                                        .getFirst()
                                        .errorCode()
                                : response.errorCode())
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());

        commitTransaction(5);
        assertThat(fetchOffsets(false, version).topics().getFirst().partitions())
                .extracting("errorCode", "committedOffset")
                .containsExactly(tuple((short) 0, 42L));
    }

    @Test
    void addsNoPartitionIfOneIsInvalid() {
        assertThat(addPartitions(3, "orders", "missing", TopicInfo.OFFSETS_TOPIC_NAME))
                .containsExactly(
                        Errors.OPERATION_NOT_ATTEMPTED,
                        Errors.UNKNOWN_TOPIC_OR_PARTITION,
                        Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(describeTransaction(ID).transactionState()).isEqualTo("Empty");
        assertThat(initProducer("").errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
    }

    @Test
    void requestsNeedTheAclsOfAllTheirResources() {
        initProducer("private");
        addPartitions(3, "orders", "audit");
        client.permissions = new Permissions(
                new AclSet(
                        List.of(createAcl(ResourceType.TRANSACTIONAL_ID, ID), createAcl(ResourceType.TOPIC, "audit"))),
                "User:billing",
                "127.0.0.1",
                false);

        assertThat(addPartitions(3, "orders")).containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(addOffsets(4)).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
        assertThat(commitOffset(5)).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
        assertThat(initProducer("private").errorCode()).isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
        assertThat(describeTransaction("private").errorCode())
                .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
        assertThat(describeTransaction(ID).topics())
                .extracting(topic -> topic.topic())
                .containsExactly("audit");
        assertThat(listIds(new ListTransactionsRequestData())).containsExactly(ID);
    }

    @Test
    void listingAppliesEachFilter() {
        // RE2J cannot fold the case of this character.
        String idleId = "\u1c80";
        initProducer(idleId);
        addPartitions(3, "orders");
        cluster.runForMs(1_000);

        assertThat(listIds(new ListTransactionsRequestData())).containsExactly(ID, idleId);
        assertThat(listIds(new ListTransactionsRequestData().setStateFilters(List.of("Empty"))))
                .containsExactly(idleId);
        assertThat(listIds(new ListTransactionsRequestData().setProducerIdFilters(List.of(producer.producerId()))))
                .containsExactly(ID);
        assertThat(listIds(new ListTransactionsRequestData().setDurationFilter(500)))
                .containsExactly(ID);
        assertThat(listIds(new ListTransactionsRequestData().setDurationFilter(5_000)))
                .isEmpty();
        assertThat(listIds(new ListTransactionsRequestData().setTransactionalIdPattern("(?i)PAY.*")))
                .containsExactly(ID);
        assertThat(listTransactions(new ListTransactionsRequestData().setStateFilters(List.of("Dead", "Other")))
                        .unknownStateFilters())
                .containsExactly("Other");
        assertThat(listTransactions(new ListTransactionsRequestData().setTransactionalIdPattern("((a{100}){100}){100}"))
                        .errorCode())
                .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
    }

    @Test
    void listingFailsWhileAPartitionHasNoCoordinator() {
        cluster.addOfflinePartition();
        assertThat(listTransactions(new ListTransactionsRequestData()).errorCode())
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }

    private WireClient createConnection(ClientSoftware software) {
        WireClient connection = new WireClient(cluster, 0);
        connection.software = software;
        return connection;
    }

    /** Both transactions have an offset, and follow the accept of the other connections. */
    private void startSecondTransaction() {
        cluster.runForMs(1_000);
        assertThat(addOffsets(1)).isEqualTo(Errors.NONE);
        assertThat(commitOffset(1)).isEqualTo(Errors.NONE);
        assertThat(commitTransaction(1).errorCode()).isZero();
        assertThat(addOffsets(1)).isEqualTo(Errors.NONE);
        cluster.runForMs(100);
    }

    /** Broker 0 then knows no connection of either transaction. */
    private void startSecondTransactionElsewhere() {
        cluster.moveCoordinator(1);
        client = new WireClient(cluster, 1);
        startSecondTransaction();
        cluster.moveCoordinator(0);
    }

    private static Acl createAcl(ResourceType type, String name) {
        return new Acl(new ResourcePattern(type, name, false), "User:billing", "*", AclOperation.WRITE, true);
    }

    private InitProducerIdResponseData initProducer(String transactionalId) {
        return client.sendRequest(
                new InitProducerIdRequestData()
                        .setTransactionalId(transactionalId)
                        .setTransactionTimeoutMs(60_000),
                5,
                InitProducerIdResponseData.class);
    }

    /** Returns the error of each topic's first partition. */
    private List<Errors> addPartitions(int version, String... topicNames) {
        var request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId(ID)
                .setV3AndBelowProducerId(producer.producerId())
                .setV3AndBelowProducerEpoch(producer.producerEpoch());
        for (String name : topicNames) {
            request.v3AndBelowTopics()
                    .add(new AddPartitionsToTxnTopic().setName(name).setPartitions(List.of(0)));
        }
        return client
                .sendRequest(request, version, AddPartitionsToTxnResponseData.class)
                .resultsByTopicV3AndBelow()
                .stream()
                .map(topic -> Errors.forCode(topic.resultsByPartition().find(0).partitionErrorCode()))
                .toList();
    }

    private Errors addOffsets(int version) {
        var request = new AddOffsetsToTxnRequestData()
                .setTransactionalId(ID)
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.producerEpoch())
                .setGroupId(GROUP_ID);
        return Errors.forCode(client.sendRequest(request, version, AddOffsetsToTxnResponseData.class)
                .errorCode());
    }

    private Errors commitOffset(int version) {
        var request = new TxnOffsetCommitRequestData()
                .setTransactionalId(ID)
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.producerEpoch())
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new TxnOffsetCommitRequestTopic()
                        .setName("orders")
                        .setTopicId(new Uuid(ORDERS.high(), ORDERS.low()))
                        .setPartitions(List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(42)))));
        return Errors.forCode(client.sendRequest(request, version, TxnOffsetCommitResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode());
    }

    private EndTxnResponseData commitTransaction(int version) {
        var request = new EndTxnRequestData()
                .setTransactionalId(ID)
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.producerEpoch())
                .setCommitted(true);
        return client.sendRequest(request, version, EndTxnResponseData.class);
    }

    private OffsetFetchResponsePartition fetchOffset(boolean requiresStable) {
        return fetchOffsets(requiresStable, 7).topics().getFirst().partitions().getFirst();
    }

    private OffsetFetchResponseData fetchOffsets(boolean requiresStable, int version) {
        var request = new OffsetFetchRequestData()
                .setGroupId(GROUP_ID)
                .setRequireStable(requiresStable)
                .setTopics(
                        List.of(new OffsetFetchRequestTopic().setName("orders").setPartitionIndexes(List.of(0))));
        return client.sendRequest(request, version, OffsetFetchResponseData.class);
    }

    private DescribeTransactionsResponseData.TransactionState describeTransaction(String transactionalId) {
        var request = new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId));
        return client.sendRequest(request, 0, DescribeTransactionsResponseData.class)
                .transactionStates()
                .getFirst();
    }

    private ListTransactionsResponseData listTransactions(ListTransactionsRequestData request) {
        return client.sendRequest(request, 2, ListTransactionsResponseData.class);
    }

    private List<String> listIds(ListTransactionsRequestData request) {
        return listTransactions(request).transactionStates().stream()
                .map(state -> state.transactionalId())
                .toList();
    }
}
