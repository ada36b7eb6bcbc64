package io.runflat.bench.controller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerMessage;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.lifecycle.ClusterMember;
import io.runflat.lifecycle.ControllerClient;
import io.runflat.local.CommandException;
import io.runflat.local.cluster.Node;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.NettyTransport;
import io.runflat.transport.netty.SocketListener;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What a controller sees of a broker: its connections, registration, heartbeats, probe answers and subscription. It
 * receives every metadata entry but decodes none, so that hundreds fit in one process. Thread-safe.
 */
final class EmulatedBroker {
    private static final long REQUEST_TIMEOUT_MS = 60_000;
    private static final long HEAP_BYTES = 4L << 30;
    static final int RACK_COUNT = 3;

    private final int brokerId;
    private final long incarnationId = ThreadLocalRandom.current().nextLong();
    private final NettyEventLoop loop;
    private final SocketListener listener;
    private final ControllerClient client;
    private final List<DirectoryStatus> directories;
    private volatile long brokerEpoch = RegisterBrokerRequest.NO_EPOCH;
    private volatile long version;

    EmulatedBroker(int brokerId, String clusterId, SortedMap<Integer, Endpoint> controllers, NettyEventLoop loop) {
        this.brokerId = brokerId;
        this.loop = loop;
        this.directories = List.of(new DirectoryStatus(
                new DirectoryId(new SplittableRandom(brokerId).nextLong()), DirectoryHealth.HEALTHY, 0));
        NettyTransport transport = new NettyTransport(clusterId, ByteBufAllocator.DEFAULT);
        transport.registerService(ControllerServices.PROBES, loop, ProbeListener::new);
        try {
            this.listener = SocketListener.bind(
                    new Endpoint(Node.HOST, 0),
                    loop,
                    List.of(loop),
                    ByteBufAllocator.DEFAULT,
                    transport::acceptChannel);
        } catch (IOException e) {
            throw new CommandException("Simulated broker " + brokerId + " cannot listen", e);
        }
        this.client = new ControllerClient(controllers, loop, transport, new Member());
    }

    int getId() {
        return brokerId;
    }

    long getEpoch() {
        return brokerEpoch;
    }

    /** The last metadata version that has arrived. */
    long getVersion() {
        return version;
    }

    /** {@code previousEpoch} is that of the registration to replace. */
    CompletableFuture<Void> registerBroker(long previousEpoch) {
        client.start();
        Endpoint endpoint = new Endpoint(Node.HOST, listener.getPort());
        RegisterBrokerRequest request = new RegisterBrokerRequest(
                brokerId,
                incarnationId,
                previousEpoch,
                "rack-" + brokerId % RACK_COUNT,
                Map.of("INTERNAL", endpoint),
                endpoint,
                /* shardCount= */ 1,
                directories,
                HEAP_BYTES,
                /* topicDefaults= */ null);
        return sendRegistration(request);
    }

    private CompletableFuture<Void> sendRegistration(RegisterBrokerRequest request) {
        return sendRequest(request).thenCompose(response -> switch (response.error()) {
            case NONE -> {
                brokerEpoch = response.brokerEpoch();
                yield CompletableFuture.completedFuture(null);
            }
            case TIMED_OUT -> sendRegistration(request);
            default ->
                throw new CommandException(
                        "The registration of broker " + brokerId + " failed with " + response.error());
        });
    }

    /** Completes on this broker's loop. */
    <R> CompletableFuture<R> sendRequest(ControllerRequest<R> request) {
        CompletableFuture<R> response = new CompletableFuture<>();
        client.send(request, REQUEST_TIMEOUT_MS, loop, response::complete);
        return response;
    }

    /** Completes once some controller has committed a record for this broker. */
    CompletableFuture<Void> commitRecord() {
        return sendRequest(new AllocateProducerIdsRequest(brokerId, brokerEpoch))
                .thenCompose(response -> switch (response.error()) {
                    case NONE -> CompletableFuture.completedFuture(null);
                    case TIMED_OUT -> commitRecord();
                    default ->
                        throw new CommandException(
                                "A request of broker " + brokerId + " failed with " + response.error());
                });
    }

    /** The listener stays open, so that no probe shows the end of the process, as after a loss of power. */
    void stopHeartbeats() {
        client.close();
    }

    /** Closes the sockets, as the end of a process does. */
    void closeSockets() {
        listener.close();
        client.close();
    }

    private final class Member implements ClusterMember {
        private long formationId;
        private MetadataLog.Position position = MetadataLog.Position.NONE;

        @Override
        public Heartbeat createHeartbeat() {
            Heartbeat.BrokerStatus status = brokerEpoch == RegisterBrokerRequest.NO_EPOCH
                    ? null
                    : new Heartbeat.BrokerStatus(brokerId, brokerEpoch, position, version, false, directories, null);
            return new Heartbeat(
                    formationId,
                    version,
                    status,
                    System.nanoTime(),
                    new Heartbeat.BrokerHistory(
                            brokerId, List.of(), /* acceptedVersion= */ null, /* durableVersion= */ version));
        }

        @Override
        public boolean acceptController(int nodeId, ControllerStatus status) {
            formationId = status.formationId();
            return true;
        }

        @Override
        public long getKnownVersion() {
            return version;
        }

        @Override
        public ClientMessage.Subscription createSubscription() {
            return new ClientMessage.Subscription(formationId, version);
        }

        @Override
        public void onMetadataUpdate(ControllerMessage.MetadataUpdate update) {
            position = update.items().getLast().position();
            version = update.items().getLast().version();
            client.scheduleExtraHeartbeat();
        }
    }

    private final class ProbeListener implements ConnectionListener {
        private final Connection connection;

        ProbeListener(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(ByteBuf message) {
            connection.send(connection.allocateMessage(Long.BYTES).writeLong(incarnationId));
        }

        @Override
        public void onClosed(CloseCause cause) {}
    }
}
