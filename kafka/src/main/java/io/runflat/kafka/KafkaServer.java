package io.runflat.kafka;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.runflat.controller.client.ControllerChannel;
import io.runflat.kafka.admin.AlterConfigsApis;
import io.runflat.kafka.admin.DescribeConfigsApi;
import io.runflat.kafka.admin.LogDirsApi;
import io.runflat.kafka.admin.ReplicaAdminApis;
import io.runflat.kafka.admin.TopicApis;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.fetch.FetchApi;
import io.runflat.kafka.metadata.ApiVersionsApi;
import io.runflat.kafka.metadata.MetadataApis;
import io.runflat.kafka.network.ClientConnection;
import io.runflat.kafka.network.ConnectionLimits;
import io.runflat.kafka.network.MemoryBudget;
import io.runflat.kafka.offset.ListOffsetsApi;
import io.runflat.kafka.offset.LogRangeApis;
import io.runflat.kafka.produce.ProduceApi;
import io.runflat.kafka.produce.ProducerIdApi;
import io.runflat.kafka.record.Decompressors;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.storage.DataDirectory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Serves the Kafka protocol on channels that the broker's listeners accept. Thread-safe. */
public final class KafkaServer implements AutoCloseable {
    private static final int FETCH_SESSION_HEAP_DIVISOR = 8;
    private static final long DECOMPRESSION_THREAD_IDLE_SECONDS = 30;

    private final Shards shards;
    private final ApiRegistry registry = new ApiRegistry();
    private final ConnectionLimits limits;
    private final ProducerIdApi producerIds;
    private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);

    /** Loads native libraries from disk, so it must not run on an event loop. */
    public KafkaServer(
            KafkaServerConfig config,
            Shards shards,
            ControllerChannel controller,
            List<DataDirectory> directories,
            List<ApiFamily> additionalApis) {
        this(
                config,
                shards,
                controller,
                directories,
                additionalApis,
                createDecompressionExecutor(shards.getShards().size()),
                new MemoryBudget(Runtime.getRuntime().maxMemory() / FETCH_SESSION_HEAP_DIVISOR));
    }

    KafkaServer(
            KafkaServerConfig config,
            Shards shards,
            ControllerChannel controller,
            List<DataDirectory> directories,
            List<ApiFamily> additionalApis,
            Executor decompressionExecutor,
            MemoryBudget fetchSessionMemory) {
        Decompressors.loadCodecs();
        this.shards = shards;
        this.limits = new ConnectionLimits(
                config.maxRequestBytes(),
                config.idleTimeoutMs(),
                new MemoryBudget(config.requestMemoryBytes()),
                new MemoryBudget(config.responseMemoryBytes()));
        this.producerIds = new ProducerIdApi(config.brokerId(), shards, controller);
        List<ApiFamily> apis = List.of(
                new ApiVersionsApi(config),
                new MetadataApis(config, shards, controller),
                new ProduceApi(shards, decompressionExecutor),
                producerIds,
                new FetchApi(shards, fetchSessionMemory, limits.responseMemory()),
                new ListOffsetsApi(shards, decompressionExecutor),
                new LogRangeApis(shards),
                new TopicApis(config.topicDefaults(), shards, controller),
                new DescribeConfigsApi(config, shards),
                new AlterConfigsApis(shards, controller),
                new ReplicaAdminApis(shards, controller),
                new LogDirsApi(shards, directories));
        apis.forEach(family -> family.registerHandlers(registry));
        additionalApis.forEach(family -> family.registerHandlers(registry));
        producerIds.startPrefetching();
    }

    /** Appends a handler to the pipeline. Called on the channel's event loop, which is that of {@code shardIndex}. */
    public void acceptChannel(Channel channel, String listenerName, int shardIndex) {
        Shard shard = shards.getShards().get(shardIndex);
        channel.pipeline().addLast(new ClientConnection(channel, listenerName, shard, registry, limits));
        channels.add(channel);
    }

    public int getConnectionCount() {
        return channels.size();
    }

    public long getRequestMemoryBytes() {
        return limits.requestMemory().getUsedBytes();
    }

    public long getResponseMemoryBytes() {
        return limits.responseMemory().getUsedBytes();
    }

    /** Closes all current and future connections, without waiting. */
    @Override
    public void close() {
        var _ = channels.close();
        producerIds.stopPrefetching();
    }

    /** The queue holds one task per connection and shard, and one per timestamp lookup. Idle threads terminate. */
    private static Executor createDecompressionExecutor(int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                DECOMPRESSION_THREAD_IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("decompression-", 0).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
