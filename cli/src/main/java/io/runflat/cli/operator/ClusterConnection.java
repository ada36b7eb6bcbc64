package io.runflat.cli.operator;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.DescribeQuorumRequest.ElectionStatus;
import io.runflat.control.protocol.Outcome;
import io.runflat.lifecycle.ClusterObserver;
import io.runflat.local.CommandException;
import io.runflat.local.Waits;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.status.BrokerStatus;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.BrokerQuery;
import io.runflat.server.status.ControllerSummary;
import io.runflat.server.status.NamedPartition;
import io.runflat.transport.Transport;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.NettyTransport;
import io.runflat.transport.tls.InternalSecurity;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A command's blocking connection to the controllers. */
final class ClusterConnection implements AutoCloseable {
    private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);

    /** {@code image} includes every change that was committed when the controller answered. */
    record ClusterState(ClusterImage image, DescribeQuorumRequest.Response quorum) {
        Set<PartitionId> getStalledPartitions() {
            return Set.copyOf(Objects.requireNonNullElse(quorum.stalledPartitions(), List.of()));
        }

        List<Integer> getSearchAwaitedBrokers() {
            return Objects.requireNonNullElse(quorum.searchAwaitedBrokers(), List.of());
        }

        /**
         * Omits an election of another leader epoch than {@code image} has. A controller of release 0.3.0 describes
         * none, and gets a reply from each serving replica.
         */
        Map<PartitionId, ElectionStatus> getElections() {
            Map<PartitionId, ElectionStatus> elections = new HashMap<>();
            for (ElectionStatus election : Objects.requireNonNullElseGet(quorum.elections(), this::inferElections)) {
                PartitionInfo partition = image.findPartition(election.partitionId());
                if (partition != null && partition.leaderEpoch() == election.leaderEpoch()) {
                    elections.put(election.partitionId(), election);
                }
            }
            return elections;
        }

        private List<ElectionStatus> inferElections() {
            return NamedPartition.listPartitions(image).stream()
                    .filter(NamedPartition::isOffline)
                    .map(partition -> new ElectionStatus(
                            partition.id(),
                            partition.info().leaderEpoch(),
                            partition.info().replicas().stream()
                                    .filter(brokerId ->
                                            !requireBroker(image, brokerId).fenced())
                                    .toList(),
                            List.of()))
                    .filter(election -> !election.repliedBrokers().isEmpty())
                    .toList();
        }

        /** Those that are unfenced only because the controller has granted them a session at its election. */
        List<Integer> findUnconfirmedBrokers() {
            return quorum.brokers().stream()
                    .filter(session -> !session.fenced() && session.appliedVersion() == 0)
                    .map(DescribeQuorumRequest.BrokerSession::brokerId)
                    .toList();
        }

        ClusterState markUnconfirmedBrokersFenced() {
            SortedMap<Integer, BrokerInfo> brokers = new TreeMap<>(image.brokers());
            for (int brokerId : findUnconfirmedBrokers()) {
                brokers.computeIfPresent(
                        brokerId,
                        (_, broker) -> new BrokerInfo(
                                broker.id(),
                                broker.epoch(),
                                broker.rack(),
                                broker.listeners(),
                                broker.internalEndpoint(),
                                broker.shardCount(),
                                broker.directories(),
                                /* fenced= */ true,
                                broker.shuttingDown(),
                                broker.impairment()));
            }
            return replaceBrokers(brokers);
        }

        ClusterState replaceBrokers(SortedMap<Integer, BrokerInfo> brokers) {
            return new ClusterState(
                    new ClusterImage(
                            image.formationId(),
                            image.version(),
                            brokers,
                            image.topics(),
                            image.topicsByName(),
                            image.security(),
                            image.overrides(),
                            image.tombstones(),
                            image.clusterVersion()),
                    quorum);
        }
    }

    private final String clusterId;
    private final SortedMap<Integer, Endpoint> voters;
    private final Duration timeout;
    private final NettyEventLoop loop = NettyEventLoop.start("command");
    private final Transport transport;
    private final ClusterObserver observer;

    ClusterConnection(
            String clusterId, SortedMap<Integer, Endpoint> voters, InternalSecurity security, Duration timeout) {
        this.clusterId = clusterId;
        this.voters = voters;
        this.timeout = timeout;
        transport = new NettyTransport(clusterId, ByteBufAllocator.DEFAULT, security);
        observer = new ClusterObserver(voters, loop, transport);
        observer.getClient().start();
    }

    static BrokerInfo requireBroker(ClusterImage image, int brokerId) {
        BrokerInfo broker = image.brokers().get(brokerId);
        if (broker == null) {
            throw new CommandException("Broker " + brokerId + " is not registered; the brokers are "
                    + image.brokers().keySet());
        }
        return broker;
    }

    static void requireSuccess(String operation, Outcome outcome) {
        if (!outcome.isSuccess()) {
            throw new CommandException("Cannot " + operation + ": " + describeOutcome(outcome));
        }
    }

    static String describeOutcome(Outcome outcome) {
        return outcome.error() == ControllerError.TIMED_OUT
                ? "the controller did not answer in time; the request may still take effect"
                : Objects.requireNonNullElse(outcome.message(), outcome.error().name());
    }

    String getClusterId() {
        return clusterId;
    }

    ClusterState readState() {
        var quorum = sendIdempotentRequest(new DescribeQuorumRequest(), DescribeQuorumRequest.Response::error);
        if (quorum.error() != ControllerError.NONE) {
            throw new CommandException("No controller of cluster " + clusterId + " was active within "
                    + timeout.toMillis() + " ms: "
                    + String.join(
                            ", ",
                            describeControllers(voters, 0).stream()
                                    .map(controller -> controller.address() + " is " + controller.state())
                                    .toList())
                    + ". A controller is also unreachable if its cluster.id or TLS settings differ");
        }
        if (!Waits.waitUntil(timeout, () -> observer.getImage().version() >= quorum.metadataVersion())) {
            throw new CommandException("Metadata version " + quorum.metadataVersion() + " did not arrive in time");
        }
        return new ClusterState(observer.getImage(), quorum);
    }

    /** For a health check: a broker counts as fenced until the active controller has received its heartbeat. */
    ClusterState readConfirmedState() {
        Waits.waitUntil(
                HEARTBEAT_TIMEOUT, () -> readState().findUnconfirmedBrokers().isEmpty());
        return readState().markUnconfirmedBrokersFenced();
    }

    /** Lists every member of the quorum, including one that the command was not given. */
    List<ControllerSummary> readControllers(ClusterState state) {
        long version = state.quorum().metadataVersion();
        SortedMap<Integer, Endpoint> members = new TreeMap<>(state.quorum().voters());
        Waits.waitUntil(
                STANDBY_TIMEOUT,
                () -> describeControllers(members, version).stream().allMatch(ControllerSummary::isHealthy));
        return describeControllers(members, version);
    }

    /** The result lacks the brokers that cannot be reached. */
    Map<Integer, BrokerStatus> readBrokerStatuses(Collection<BrokerInfo> brokers) {
        return BrokerQuery.createStatusQuery().queryBrokers(brokers, loop, transport);
    }

    /** The result lacks the brokers that cannot be reached. */
    Map<Integer, BrokerActivity> readBrokerActivities(Collection<BrokerInfo> brokers) {
        return BrokerQuery.createActivityQuery(new BrokerActivity.Request(/* maxOffsetCount= */ 0))
                .queryBrokers(brokers, loop, transport);
    }

    /** Deletes the setting if {@code value} is null. */
    static Change createChange(BrokerSetting setting, @Nullable String value) {
        return new Change(setting.getName(), value == null ? Operation.DELETE : Operation.SET, value);
    }

    void alterBrokerSettings(int brokerId, Change... changes) {
        alterBrokerSettings(List.of(new AlterBrokerConfigsRequest.Broker(brokerId, List.of(changes), false)));
    }

    void alterBrokerSettings(List<AlterBrokerConfigsRequest.Broker> alterations) {
        Outcome.Response response = sendIdempotentRequest(
                new AlterBrokerConfigsRequest(alterations, false),
                result -> result.outcomes().getFirst().error());
        response.outcomes().forEach(outcome -> requireSuccess("change the dynamic settings", outcome));
    }

    <R> R sendRequest(ControllerRequest<R> request) {
        CompletableFuture<R> response = new CompletableFuture<>();
        observer.getClient().send(request, timeout.toMillis(), loop, response::complete);
        return response.join();
    }

    /** A controller failover ends a request early with {@code TIMED_OUT}, so it is repeated until the timeout. */
    private <R> R sendIdempotentRequest(ControllerRequest<R> request, Function<R, ControllerError> getError) {
        long startNanos = System.nanoTime();
        R response;
        do {
            response = sendRequest(request);
        } while (getError.apply(response) == ControllerError.TIMED_OUT
                && System.nanoTime() - startNanos < timeout.toNanos());
        return response;
    }

    private List<ControllerSummary> describeControllers(Map<Integer, Endpoint> controllers, long committedVersion) {
        return ControllerSummary.describeControllers(controllers, observer::findStatus, committedVersion);
    }

    @Override
    public void close() {
        observer.getClient().close();
        loop.close();
    }
}
