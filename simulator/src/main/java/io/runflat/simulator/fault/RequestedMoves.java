package io.runflat.simulator.fault;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterReplicaDirectoriesRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator who drains one broker, ends its cordon, rebalances and changes directories, at random times. */
final class RequestedMoves {
    private static final Logger LOG = LoggerFactory.getLogger(RequestedMoves.class);
    private static final long TIMEOUT_MS = 3_000;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final int drainedId;
    private boolean stopped;

    RequestedMoves(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.random = cluster.getScheduler().createRandom();
        this.drainedId = Randomness.pickElement(random, cluster.getBrokers()).getNodeId();
        timer.runAtEndOfFaults(() -> stopped = true);
    }

    void scheduleRequest() {
        cluster.getScheduler().scheduleMs(Randomness.drawLogUniform(random, 100, 4_000), () -> {
            if (!stopped) {
                sendRandomRequest();
            } else if (!isDrainPossible()) {
                setCordon(false);
            }
            scheduleRequest();
        });
    }

    private void sendRandomRequest() {
        switch (random.nextInt(5)) {
            case 0 -> setCordon(true);
            case 1 -> setCordon(false);
            case 2 ->
                alterSettings(BrokerOverrides.CLUSTER_DEFAULT, createChange(BrokerSetting.REBALANCE_ENABLE, "true"));
            default -> changeDirectory();
        }
    }

    /** Otherwise the operator ends the cordon, which also lets deleted topics be created again. */
    private boolean isDrainPossible() {
        int brokerCount = cluster.getBrokers().size();
        return brokerCount > 3
                && cluster.getCommittedImage().topics().values().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition ->
                                ReassignmentPlanner.getFinalReplicas(partition).size() < brokerCount);
    }

    private void setCordon(boolean isCordoned) {
        alterSettings(
                drainedId,
                createChange(BrokerSetting.CORDONED_LOG_DIRS, isCordoned ? BrokerSetting.ALL_DIRECTORIES : null),
                createChange(BrokerSetting.DRAIN_ENABLE, isCordoned ? "true" : null));
    }

    private void changeDirectory() {
        ClusterImage image = cluster.getCommittedImage();
        if (image.topics().isEmpty()) {
            return;
        }
        TopicInfo topic =
                Randomness.pickElement(random, List.copyOf(image.topics().values()));
        int index = random.nextInt(topic.partitions().size());
        BrokerInfo broker = Objects.requireNonNull(image.brokers()
                .get(Randomness.pickElement(
                        random, topic.partitions().get(index).replicas())));
        var replica = new AlterReplicaDirectoriesRequest.Replica(
                new PartitionId(topic.id(), index),
                Randomness.pickElement(random, broker.directories()).id());
        sendRequest(new AlterReplicaDirectoriesRequest(broker.id(), List.of(replica)));
    }

    private static Change createChange(BrokerSetting setting, @Nullable String value) {
        return new Change(setting.getName(), value == null ? Operation.DELETE : Operation.SET, value);
    }

    private void alterSettings(int brokerId, Change... changes) {
        sendRequest(new AlterBrokerConfigsRequest(
                List.of(new AlterBrokerConfigsRequest.Broker(brokerId, List.of(changes), false)), false));
    }

    private <R> void sendRequest(ControllerRequest<R> request) {
        cluster.sendThroughAnyBroker(request, TIMEOUT_MS, response -> LOG.info("{} returned {}", request, response));
    }
}
