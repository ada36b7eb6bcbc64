package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.kafka.security.ConnectionCounter;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.replication.PartitionError;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class HeldBatchTest extends ProduceFixture {
    private static final byte[] BATCH = createBatch(1_000_000);

    @Test
    void heldBatchIsChargedUntilItsAppend() {
        partition.holdsBatches = true;
        partition.autoCommit = false;
        sendBatches(client, 1);
        assertThat(broker.getUsedBytes(Pool.REQUESTS)).isEqualTo(BATCH.length);

        partition.appendHeldBatches();
        assertThat(client.hasResponseWithin(100)).isFalse();
        assertThat(partition.batches).hasSize(1);
        assertThat(broker.getUsedBytes(Pool.REQUESTS)).isZero();
    }

    @Test
    void rejectionReleasesAHeldBatch() {
        partition.holdsBatches = true;
        sendBatches(client, 1);

        partition.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        partition.appendHeldBatches();

        assertThat(getError(receiveResults().getFirst())).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(broker.getUsedBytes(Pool.REQUESTS)).isZero();
    }

    @Test
    void backlogStopsOnlyTheConnectionsThatCauseIt() {
        partition.holdsBatches = true;
        sendBatches(client, 3);
        assertThat(client.channel.config().isAutoRead()).isFalse();

        TestClient otherClient = broker.connectClient();
        var otherTopic = broker.createTopic("other", 1);
        broker.getPartition(otherTopic, 0).autoCommit = false;
        otherClient.sendRequest(createProduce(otherTopic, createBatch(10)), 7);
        broker.scheduler.runForMs(100);
        assertThat(otherClient.channel.config().isAutoRead()).isTrue();

        partition.appendHeldBatches();
        broker.scheduler.runForMs(100);
        assertThat(client.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void largeRequestWaitsWithoutATimeoutWhileHeldBatchesFillThePoolTwice() {
        partition.holdsBatches = true;
        for (int i = 0; i < 9; i++) {
            sendBatches(broker.connectClient(), 1);
        }

        client.sendBytes(Arrays.copyOf(client.encodeRequest(createProduce(topic, BATCH), 7), 1_000));

        assertThat(client.isClosedWithin(45_000)).isFalse();
        assertThat(client.channel.config().isAutoRead()).isFalse();
        partition.appendHeldBatches();
        broker.scheduler.runForMs(100);
        assertThat(client.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void closedConnectionCountsUntilItsBatchesAreStored() {
        var counter =
                new ConnectionCounter(new SecurityConfig.Limits(1, 1, Map.of(), 1_000, 1_000, 0, 0), broker.process);
        Consumer<Channel> initializer =
                counter.limitInitializer(channel -> broker.server.acceptChannel(channel, "EXTERNAL", 0));
        Supplier<EmbeddedChannel> connector = () -> {
            EmbeddedChannel channel = new EmbeddedChannel();
            initializer.accept(channel);
            return channel;
        };
        partition.holdsBatches = true;
        TestClient sender = new TestClient(connector.get(), broker.scheduler);
        sendBatches(sender, 1);

        sender.channel.finishAndReleaseAll();
        broker.scheduler.runForMs(1_000);
        assertThat(connector.get().isOpen()).isFalse();

        partition.appendHeldBatches();
        broker.scheduler.runForMs(100);
        assertThat(connector.get().isOpen()).isTrue();
    }

    private void sendBatches(TestClient sender, int batchCount) {
        for (int i = 0; i < batchCount; i++) {
            sender.sendRequest(createProduce(topic, BATCH), 7);
        }
        broker.scheduler.runForMs(100);
    }
}
