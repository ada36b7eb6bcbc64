package io.runflat.kafka;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.SocketPollTracker;
import io.runflat.common.audit.AuditLog;
import io.runflat.kafka.admin.AclApis;
import io.runflat.kafka.admin.AlterConfigsApis;
import io.runflat.kafka.admin.BrokerLoggers;
import io.runflat.kafka.admin.ClientControllerChannel;
import io.runflat.kafka.admin.DescribeConfigsApi;
import io.runflat.kafka.admin.DescribeQuorumApi;
import io.runflat.kafka.admin.LogDirsApi;
import io.runflat.kafka.admin.QuotaApis;
import io.runflat.kafka.admin.RaftVoterApis;
import io.runflat.kafka.admin.ReplicaAdminApis;
import io.runflat.kafka.admin.ScramCredentialApis;
import io.runflat.kafka.admin.TopicApis;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.MetadataBarrier;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.connection.ArrivalBarrier;
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.connection.ConnectionHandler;
import io.runflat.kafka.connection.ConnectionLimits;
import io.runflat.kafka.connection.ConnectionPacer;
import io.runflat.kafka.connection.CoordinatorEpochs;
import io.runflat.kafka.connection.InputBarrier;
import io.runflat.kafka.connection.RequestMetrics;
import io.runflat.kafka.connection.SaslApis;
import io.runflat.kafka.fetch.FetchApi;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.metadata.ApiVersionsApi;
import io.runflat.kafka.metadata.MetadataApis;
import io.runflat.kafka.offset.DeleteRecordsApi;
import io.runflat.kafka.offset.EpochEndApi;
import io.runflat.kafka.offset.ListOffsetsApi;
import io.runflat.kafka.offset.ProducerStateApis;
import io.runflat.kafka.produce.ProduceApi;
import io.runflat.kafka.produce.ProducerIdApi;
import io.runflat.kafka.record.Decompressors;
import io.runflat.kafka.record.RecordReader;
import io.runflat.kafka.schedule.Workers;
import io.runflat.kafka.security.ClientQuotas;
import io.runflat.kafka.security.ClientSecurity;
import io.runflat.kafka.security.ClientSession;
import io.runflat.kafka.security.ParameterForms;
import io.runflat.kafka.security.TokenIssuers;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.lifecycle.MetadataListener;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.storage.DataDirectory;
import io.runflat.transport.tls.TlsContext;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the Kafka protocol on channels that the broker's listeners accept. Thread-safe. */
public final class KafkaServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaServer.class);
    /** Each bulk worker and each lookup worker can hold one decompressed Snappy block of the largest size. */
    private static final long HEAP_BYTES_PER_BULK_WORKER = 8L * RecordReader.MAX_DECOMPRESSED_BYTES;

    private final Shards shards;
    private final List<ConnectionPacer> pacers;
    private final ArrivalBarrier arrivalBarrier;
    private final InputBarrier inputBarrier;
    private final AtomicLong lastConnectionId = new AtomicLong(Long.MIN_VALUE);
    private final ApiRegistry registry;
    private final RequestMetrics metrics = new RequestMetrics();
    private final ConnectionLimits limits;
    private final ClientSecurity security;
    private final ProducerIdApi producerIds;
    private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private volatile boolean draining;

    /** Loads native libraries from disk, so it must not run on an event loop. */
    public KafkaServer(
            KafkaServerConfig config,
            Shards shards,
            ControllerChannel controller,
            List<DataDirectory> directories,
            List<ApiFamily> additionalApis,
            KafkaEnvironment environment) {
        this(
                config,
                shards,
                controller,
                directories,
                additionalApis,
                environment,
                new ClientMemory(pool -> ClientMemory.computeLimitBytes(pool, config, environment.heapBytes())));
    }

    KafkaServer(
            KafkaServerConfig config,
            Shards shards,
            ControllerChannel controller,
            List<DataDirectory> directories,
            List<ApiFamily> additionalApis,
            KafkaEnvironment environment,
            ClientMemory memory) {
        Decompressors.loadCodecs();
        this.shards = shards;
        this.registry = new ApiRegistry(new MetadataBarrier(shards));
        this.pacers = shards.getShards().stream()
                .map(shard ->
                        new ConnectionPacer(shard.getLoop(), shards.getShards().size()))
                .toList();
        this.arrivalBarrier = new ArrivalBarrier(shards.getShards().stream()
                .map(shard -> new SocketPollTracker(shard.getLoop()))
                .toList());
        List<EventLoop> loops = shards.getShards().stream().map(Shard::getLoop).toList();
        this.inputBarrier = new InputBarrier(loops, arrivalBarrier);
        shards.setClientInput(inputBarrier);
        Workers workers = new Workers(
                loops,
                environment.workerLoopFactory(),
                Math.clamp(environment.heapBytes() / HEAP_BYTES_PER_BULK_WORKER, 1, Integer.MAX_VALUE));
        this.limits = new ConnectionLimits(
                config.maxRequestBytes(), config.idleTimeoutMs(), memory, workers, new CoordinatorEpochs());
        this.security = new ClientSecurity(
                config.security(),
                shards::getImage,
                environment.nonceRandom(),
                new ClientQuotas(environment.heapBytes()),
                new ParameterForms(),
                new TokenIssuers(config.security(), environment.workerLoopFactory()));
        this.producerIds = new ProducerIdApi(config.brokerId(), shards, controller);
        ControllerChannel adminChannel = new ClientControllerChannel(controller);
        BrokerLoggers loggers = new BrokerLoggers(config.brokerId(), environment.logLevels());
        List<ApiFamily> apis = List.of(
                new ApiVersionsApi(config, shards),
                new SaslApis(),
                new MetadataApis(config, shards, adminChannel, memory.getBudget(ClientMemory.Pool.METADATA_CACHE)),
                new ProduceApi(shards),
                producerIds,
                new FetchApi(config.brokerId(), shards),
                new ListOffsetsApi(shards, memory.getBudget(ClientMemory.Pool.LOOKUPS)),
                new EpochEndApi(shards),
                new ProducerStateApis(shards),
                new DeleteRecordsApi(shards, adminChannel),
                new TopicApis(config, shards, adminChannel),
                new DescribeConfigsApi(config, shards, loggers),
                new AlterConfigsApis(shards, adminChannel, loggers),
                new ReplicaAdminApis(shards, adminChannel),
                new AclApis(config.security(), shards, adminChannel),
                new ScramCredentialApis(shards, adminChannel),
                new QuotaApis(shards, adminChannel),
                new DescribeQuorumApi(adminChannel),
                new RaftVoterApis(config.clusterId(), shards, adminChannel),
                new LogDirsApi(config.brokerId(), shards, directories, adminChannel));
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
            AuditLog.recordRejectedPeer(
                    "TlsHandshake",
                    null,
                    channel.remoteAddress(),
                    "ssl.principal.mapping.rules has no rule for " + TlsContext.findPeerSubject(channel));
            LOG.info(
                    "Closing the connection from {}: ssl.principal.mapping.rules has no rule for {}",
                    channel.remoteAddress(),
                    TlsContext.findPeerSubject(channel));
            var _ = channel.close();
            return;
        }
        long nowNanos = shard.getLoop().getClock().getMonotonicNanos();
        // Brokers accept no two connections in the same nanosecond of their unrelated clocks.
        long connectionId = lastConnectionId.updateAndGet(lastId -> Math.max(lastId + 1, nowNanos));
        ClientConnection connection = new ClientConnection(
                channel, listenerName, connectionId, shard, arrivalBarrier, limits, session, metrics);
        channel.pipeline().addLast(new ConnectionHandler(connection, registry, pacers.get(shardIndex), inputBarrier));
        channels.add(channel);
        if (draining) {
            var _ = channel.close();
        }
    }

    /**
     * The controller acknowledges an admin change only after this listener has applied it; see {@link ArrivalBarrier}.
     */
    public MetadataListener getMetadataListener() {
        Clock clock = shards.getShards().getFirst().getLoop().getClock();
        return (_, onApplied) -> arrivalBarrier.runAfterPolls(clock.getMonotonicNanos(), onApplied);
    }

    public RequestMetrics getMetrics() {
        return metrics;
    }

    public int getConnectionCount() {
        return channels.size();
    }

    public ClientMemory getMemory() {
        return limits.memory();
    }

    /** Makes the clients that may be waiting for an unresponsive broker refresh their metadata within seconds. */
    public void triggerMetadataRefresh() {
        for (Channel channel : channels) {
            ConnectionHandler handler = channel.pipeline().get(ConnectionHandler.class);
            if (handler != null) {
                handler.triggerMetadataRefresh(new SplittableRandom(channel.id().hashCode()).nextInt());
            }
        }
    }

    /** Ends all current and future connections. Completes, within 4 s, once the batches in transit are processed. */
    public CompletableFuture<Void> drainConnections() {
        draining = true;
        return CompletableFuture.allOf(channels.stream()
                .map(channel -> channel.pipeline().get(ConnectionHandler.class))
                .filter(Objects::nonNull)
                .map(ConnectionHandler::closeForShutdown)
                .toArray(CompletableFuture[]::new));
    }

    /** Closes all current and future connections, without waiting. */
    @Override
    public void close() {
        var _ = channels.close();
        arrivalBarrier.close();
        producerIds.stopPrefetching();
    }
}
