package io.runflat.server.metrics;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.kafka.KafkaServer;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.server.node.BrokerNode;
import io.runflat.server.status.ActivityService;
import io.runflat.server.status.BrokerActivity;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.transport.Transport;
import io.runflat.transport.netty.ThreadEventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Creates the {@link BrokerActivity} on its own thread, with or without a metrics listener. Reads only memory. */
public final class ActivityReporter {
    private static final int MAX_OFFSET_COUNT = 250_000;

    private final long processId = ThreadLocalRandom.current().nextLong();
    private final EventLoop worker = ThreadEventLoop.start("metrics-activity");
    private final BrokerNode node;
    private final KafkaServer kafkaServer;
    private final List<MeteredFileSystem> disks;

    public ActivityReporter(BrokerNode node, KafkaServer kafkaServer, List<MeteredFileSystem> disks) {
        this.node = node;
        this.kafkaServer = kafkaServer;
        this.disks = List.copyOf(disks);
    }

    public void registerService(Transport transport, EventLoop loop) {
        transport.registerService(
                BrokerActivity.SERVICE_NAME,
                loop,
                connection -> new ActivityService(connection, loop, this::encodeActivity));
    }

    private CompletableFuture<byte[]> encodeActivity(BrokerActivity.Request request) {
        return CompletableFuture.supplyAsync(() -> BrokerActivity.CODEC.encode(createActivity(request)), worker);
    }

    private BrokerActivity createActivity(BrokerActivity.Request request) {
        BackfillProgress backfill = node.getBackfillProgress();
        RemoteStorage storage = node.findRemoteStorage();
        return new BrokerActivity(
                processId,
                Clock.SYSTEM.getMonotonicMs(),
                TrafficMetrics.createSnapshot(node, kafkaServer),
                Arrays.stream(kafkaServer.getMetrics().getProduceLatency().getCounts())
                        .boxed()
                        .toList(),
                kafkaServer.getConnectionCount(),
                disks.stream()
                        .map(disk -> disk.describeDisk(BrokerMetrics.getDirectoryHealth(node, disk.getDirectory())))
                        .toList(),
                new BrokerActivity.Backfill(
                        backfill.replicas().size(),
                        backfill.getRemainingBytes(),
                        backfill.bytesPerSecond(),
                        backfill.estimateRemainingSeconds()),
                storage == null
                        ? null
                        : new BrokerActivity.Uploads(storage.getClient().isAvailable(), node.getUploadBacklogBytes()),
                request.maxOffsetCount() <= 0
                        ? null
                        : new OffsetReader(node.getShards(), node.getGroupCoordinators())
                                .readOffsets(Math.min(request.maxOffsetCount(), MAX_OFFSET_COUNT)));
    }
}
