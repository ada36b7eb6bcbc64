package io.runflat.kafka;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.runflat.controller.client.ControllerChannel;
import io.runflat.kafka.admin.AclApis;
import io.runflat.kafka.admin.AlterConfigsApis;
import io.runflat.kafka.admin.DescribeConfigsApi;
import io.runflat.kafka.admin.DescribeQuorumApi;
import io.runflat.kafka.admin.LogDirsApi;
import io.runflat.kafka.admin.QuotaApis;
import io.runflat.kafka.admin.ReplicaAdminApis;
import io.runflat.kafka.admin.ScramCredentialApis;
import io.runflat.kafka.admin.TopicApis;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.fetch.FetchApi;
import io.runflat.kafka.metadata.ApiVersionsApi;
import io.runflat.kafka.metadata.MetadataApis;
import io.runflat.kafka.network.ClientConnection;
import io.runflat.kafka.network.ConnectionLimits;
import io.runflat.kafka.network.ConnectionPacer;
import io.runflat.kafka.network.MemoryBudget;
import io.runflat.kafka.network.RequestHeap;
import io.runflat.kafka.network.RequestMetrics;
import io.runflat.kafka.network.SaslApis;
import io.runflat.kafka.offset.ListOffsetsApi;
import io.runflat.kafka.offset.LogRangeApis;
import io.runflat.kafka.produce.ProduceApi;
import io.runflat.kafka.produce.ProducerIdApi;
import io.runflat.kafka.record.Decompressors;
import io.runflat.kafka.security.ByteQuotas;
import io.runflat.kafka.security.ClientSecurity;
import io.runflat.kafka.security.ClientSession;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.storage.DataDirectory;
import io.runflat.transport.tls.TlsContext;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the Kafka protocol on channels that the broker's listeners accept. Thread-safe. */
public final class KafkaServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaServer.class);
    private static final int DECODED_REQUEST_HEAP_DIVISOR = 8;
    private static final int FETCH_SESSION_HEAP_DIVISOR = 8;
    private static final long THREAD_IDLE_SECONDS = 30;

    private final Shards shards;
    private final List<ConnectionPacer> pacers;
    private final ApiRegistry registry = new ApiRegistry();
    private final RequestMetrics metrics = new RequestMetrics();
    private final ConnectionLimits limits;
    private final ClientSecurity security;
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
                createExecutor("decompression-", shards.getShards().size()),
                createExecutor("sasl-", Math.ceilDiv(shards.getShards().size(), 2)),
                new MemoryBudget(Runtime.getRuntime().maxMemory() / FETCH_SESSION_HEAP_DIVISOR),
                new RequestHeap(Runtime.getRuntime().maxMemory() / DECODED_REQUEST_HEAP_DIVISOR));
    }

    /** Starts no thread and reads no limit from the JVM, so that a simulation can run it. */
    public KafkaServer(
            KafkaServerConfig config,
            Shards shards,
            ControllerChannel controller,
            List<DataDirectory> directories,
            List<ApiFamily> additionalApis,
            Executor decompressionExecutor,
            Executor saslExecutor,
            MemoryBudget fetchSessionMemory,
            RequestHeap requestHeap) {
        Decompressors.loadCodecs();
        this.shards = shards;
        this.pacers = shards.getShards().stream()
                .map(shard -> new ConnectionPacer(shard.getLoop()))
                .toList();
        this.limits = new ConnectionLimits(
                config.maxRequestBytes(),
                config.idleTimeoutMs(),
                new MemoryBudget(config.requestMemoryBytes()),
                new MemoryBudget(config.responseMemoryBytes()),
                requestHeap);
        this.security = new ClientSecurity(config.security(), shards::getImage, saslExecutor, new ByteQuotas());
        this.producerIds = new ProducerIdApi(config.brokerId(), shards, controller);
        List<ApiFamily> apis = List.of(
                new ApiVersionsApi(config),
                new SaslApis(),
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
                new AclApis(config.security(), shards, controller),
                new ScramCredentialApis(shards, controller),
                new QuotaApis(shards, controller),
                new DescribeQuorumApi(controller),
                new LogDirsApi(shards, directories));
        apis.forEach(family -> family.registerHandlers(registry));
        additionalApis.forEach(family -> family.registerHandlers(registry));
        producerIds.startPrefetching();
    }

    /** Appends a handler to the pipeline. Called on the channel's event loop, which is that of {@code shardIndex}. */
    public void acceptChannel(Channel channel, String listenerName, int shardIndex) {
        Shard shard = shards.getShards().get(shardIndex);
        ClientSession session =
                security.createSession(channel, listenerName, shard.getLoop().getClock());
        if (session == null) {
            LOG.info(
                    "Closing the connection from {}: ssl.principal.mapping.rules has no rule for {}",
                    channel.remoteAddress(),
                    TlsContext.findPeerSubject(channel));
            var _ = channel.close();
            return;
        }
        channel.pipeline()
                .addLast(new ClientConnection(
                        channel, listenerName, shard, registry, limits, session, metrics, pacers.get(shardIndex)));
        channels.add(channel);
    }

    public RequestMetrics getMetrics() {
        return metrics;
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
    private static Executor createExecutor(String namePrefix, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                THREAD_IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
