package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.TransactionalProducerIds;
import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.TopicInfo;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Results that grow with the broker's state are charged while they are collected, and collected in slices. */
class ListingMemoryTest {
    private static final int ID_COUNT = 500;

    @Test
    void describeProducersChargesEachPartition() {
        try (TestBroker broker = new TestBroker(SecurityConfig.DISABLED, 512 << 10)) {
            TopicInfo topic = broker.createTopic("orders", 6);
            List<Integer> indexes = IntStream.range(0, 6).boxed().toList();
            for (int index : indexes) {
                for (int id = 1; id <= ID_COUNT; id++) {
                    broker.getPartition(topic, index)
                            .addBatch(TestBatches.createTransactionalBatch(
                                    TransactionalProducerIds.createId(0, id), 1, 0));
                }
            }
            var request = new DescribeProducersRequestData();
            request.topics()
                    .add(new DescribeProducersRequestData.TopicRequest()
                            .setName(topic.name())
                            .setPartitionIndexes(indexes));
            List<TestClient> clients =
                    Stream.generate(broker::connectClient).limit(50).toList();
            broker.scheduler.runForMs(100);

            clients.forEach(client -> client.sendRequest(request, 0));

            List<PartitionResponse> results = clients.stream()
                    .flatMap(
                            client -> client
                                    .receiveResponse(DescribeProducersResponseData.class)
                                    .topics()
                                    .getFirst()
                                    .partitions()
                                    .stream())
                    .toList();
            assertThat(results)
                    .anyMatch(result -> result.errorCode() != 0)
                    .allMatch(result -> result.errorCode() == 0
                            ? result.activeProducers().size() == ID_COUNT
                            : result.errorCode() == Errors.THROTTLING_QUOTA_EXCEEDED.code());
            assertThat(clients.getFirst()
                            .callApi(request, 0, DescribeProducersResponseData.class)
                            .topics()
                            .getFirst()
                            .partitions())
                    .allMatch(result -> result.activeProducers().size() == ID_COUNT);
        }
    }

    @Test
    void listTransactionsChargesTheIdsThatItsFilterOmits() {
        try (GroupServer server = new GroupServer()) {
            TestClient client = createIds(server);
            var request = new ListTransactionsRequestData().setStateFilters(List.of("Ongoing"));
            ClientMemoryBudget budget = server.memory.getBudget(Pool.OTHER_HEAP);

            budget.addBytes(2 * budget.getLimitBytes());
            assertThat(listTransactions(client, request).errorCode())
                    .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
            budget.releaseBytes(2 * budget.getLimitBytes());

            assertThat(listTransactions(client, request).errorCode()).isZero();
            assertThat(budget.getUsedBytes()).isZero();
        }
    }

    @Test
    void patternIsMatchedInSlicesThatEndWithTheConnection() {
        try (GroupServer server = new GroupServer()) {
            TestClient client = createIds(server);
            var request = new ListTransactionsRequestData().setTransactionalIdPattern(".*7");
            ClientMemoryBudget budget = server.memory.getBudget(Pool.OTHER_HEAP);
            assertThat(listTransactions(client, request).transactionStates()).hasSize(ID_COUNT / 10);

            server.patternLoop.setStalled(true);
            client.sendRequest(request, 2);
            assertThat(client.hasResponseWithin(1_000)).isFalse();
            assertThat(listTransactions(server.connectClient(), new ListTransactionsRequestData())
                            .transactionStates())
                    .hasSize(ID_COUNT);
            assertThat(budget.getUsedBytes()).isPositive();
            var _ = client.channel.close();
            server.patternLoop.setStalled(false);
            server.cluster.runForMs(100);

            assertThat(budget.getUsedBytes()).isZero();
        }
    }

    private static ListTransactionsResponseData listTransactions(
            TestClient client, ListTransactionsRequestData request) {
        return client.callApi(request, 2, ListTransactionsResponseData.class);
    }

    private static TestClient createIds(GroupServer server) {
        TestClient client = server.connectClient();
        for (int index = 0; index < ID_COUNT; index++) {
            var request = new InitProducerIdRequestData()
                    .setTransactionalId("billing-" + index)
                    .setTransactionTimeoutMs(60_000);
            assertThat(client.callApi(request, 5, InitProducerIdResponseData.class)
                            .errorCode())
                    .isZero();
        }
        return client;
    }
}
