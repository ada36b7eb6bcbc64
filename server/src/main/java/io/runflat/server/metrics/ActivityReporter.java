package io.runflat.server.metrics;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.kafka.KafkaServer;
import io.runflat.server.node.BrokerNode;
import io.runflat.server.status.ActivityService;
import io.runflat.server.status.BrokerActivity;
import io.runflat.transport.Transport;
import io.runflat.transport.netty.ThreadEventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Creates the {@link BrokerActivity} on its own thread, with or without a metrics listener. Reads only memory. */
public final class ActivityReporter {
    private final long processId = ThreadLocalRandom.current().nextLong();
    private final EventLoop worker = ThreadEventLoop.start("metrics-activity");
    private final BrokerNode node;
    private final KafkaServer kafkaServer;

    public ActivityReporter(BrokerNode node, KafkaServer kafkaServer) {
        this.node = node;
        this.kafkaServer = kafkaServer;
    }

    public void registerService(Transport transport, EventLoop loop) {
        transport.registerService(
                BrokerActivity.SERVICE_NAME,
                loop,
                connection -> new ActivityService(connection, loop, this::encodeActivity));
    }

    private CompletableFuture<byte[]> encodeActivity(BrokerActivity.Request request) {
        return CompletableFuture.supplyAsync(() -> BrokerActivity.CODEC.encode(createActivity()), worker);
    }

    private BrokerActivity createActivity() {
        return new BrokerActivity(
                processId, Clock.SYSTEM.getMonotonicMs(), TrafficMetrics.createSnapshot(node, kafkaServer));
    }
}
