package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Placements;
import io.runflat.metadata.RemoteStorageState;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicCreation;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.network.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Four brokers and one partition on the first three. The test acts as the controller and publishes each image. */
final class TestCluster implements ControllerChannel {
    static final PartitionId PARTITION_ID = new PartitionId(new TopicId(1, 1), 0);

    final SimulationScheduler scheduler = new SimulationScheduler(1);
    final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    final List<Proposal> proposals = new ArrayList<>();
    final List<ReportPositionsRequest> positionReports = new ArrayList<>();

    ControllerError proposalResult = ControllerError.NONE;
    String topicName = "events";

    @Nullable
    TopicCreation topicCreation;

    TopicId topicId = PARTITION_ID.topicId();
    List<Integer> replicas = List.of(1, 2, 3);
    List<Integer> targetReplicas = List.of();
    List<Integer> addingReplicas = List.of();
    List<Integer> isr = List.of(1, 2, 3);
    List<Substitute> substitutes = List.of();
    List<Integer> incompleteReplicas = List.of();
    List<Integer> unadmittedReplicas = List.of();
    /** If null, all replicas outside the ISR. */
    List<Integer> supersededReplicas;

    DeletedPrefixes deletedPrefixes = DeletedPrefixes.EMPTY;

    /** If null, quorum commit applies while the ISR has a member that a commit does not need. */
    @Nullable
    CommitRule commitRule;

    /** Further partitions have the same state as the first. */
    int partitionCount = 1;

    int leader = 1;
    int leaderEpoch;
    int minInsyncReplicas = 2;
    int recoveryMinInsyncReplicas = 2;
    int handoverTarget = PartitionInfo.NO_BROKER;
    int forcedElectionEpoch = -1;
    MetadataRecord.ProducerIdBounds producerIdBounds = MetadataRecord.ProducerIdBounds.NONE;
    int clusterVersion = ClusterVersion.LATEST;
    boolean topicDeleted;

    /** If not negative, the leader epoch of an offsets topic with one partition on broker 4. */
    int coordinatorEpoch = -1;

    BrokerOverrides overrides = BrokerOverrides.EMPTY;
    SecurityImage security = SecurityImage.EMPTY;

    private final List<TestBroker> brokers = IntStream.rangeClosed(1, 4)
            .mapToObj(id -> new TestBroker(id, scheduler, network, this, PARTITION_ID))
            .toList();
    private int version;
    private boolean acceptsCompleteness;
    TopicConfig topicConfig = TopicConfig.DEFAULT;

    TestCluster() {
        brokers.forEach(TestBroker::start);
        publishImage();
        waitUntil(() -> getBroker(1).getPartition().isEpochMarkerCommitted());
    }

    TestBroker getBroker(int id) {
        return brokers.get(id - 1);
    }

    /** Sends an image with a new partition epoch to the given brokers, or to all. */
    void publishImage(int... brokerIds) {
        sendImage(brokerIds);
        scheduler.runForMs(20);
    }

    /** Like {@link #publishImage}, but returns before the brokers react. */
    void sendImage(int... brokerIds) {
        version++;
        ClusterImage image = createImage();
        for (TestBroker broker : brokers) {
            if (brokerIds.length == 0 || IntStream.of(brokerIds).anyMatch(id -> id == broker.id)) {
                broker.applyImage(image);
            }
        }
    }

    void electLeader(int newLeader, List<Integer> newIsr, int... brokerIds) {
        leader = newLeader;
        leaderEpoch++;
        isr = newIsr;
        handoverTarget = PartitionInfo.NO_BROKER;
        publishImage(brokerIds);
    }

    /** Gives the leader {@code electionCount} further epochs, each with a committed marker. */
    void repeatElection(int electionCount) {
        for (int index = 0; index < electionCount; index++) {
            electLeader(leader, isr);
            waitUntil(() -> getBroker(leader).getLog().getEndEpoch() == leaderEpoch
                    && getBroker(leader).getPartition().isEpochMarkerCommitted());
        }
    }

    void commitIsr(Integer... newIsr) {
        isr = List.of(newIsr);
        publishImage();
    }

    /** From now on, records the completeness that the leader proposes. */
    void acceptCompletenessChanges() {
        acceptsCompleteness = true;
    }

    void setCommitRule(CommitRule newRule) {
        commitRule = newRule;
        publishImage();
    }

    /** Takes effect with the next image. */
    void storeDeletedPrefix(LogPosition prefix) {
        deletedPrefixes = deletedPrefixes.withPrefix(prefix);
    }

    void isolate(int brokerId) {
        for (TestBroker other : brokers) {
            if (other.id != brokerId) {
                network.blockLink(getBroker(brokerId).endpoint, other.endpoint);
                network.blockLink(other.endpoint, getBroker(brokerId).endpoint);
            }
        }
    }

    void waitUntil(BooleanSupplier condition) {
        scheduler.runUntil(condition, 30_000);
    }

    AppendResult waitForResult(AppendResult result) {
        waitUntil(result::isDone);
        return result;
    }

    /** Appends each value on the leader and expects an acknowledgment. */
    void commitValues(long... values) {
        for (long value : values) {
            assertThat(waitForResult(getBroker(leader).append(value)).error).isEqualTo(PartitionError.NONE);
        }
    }

    Proposal waitForProposal() {
        proposals.clear();
        waitUntil(() -> !proposals.isEmpty());
        return proposals.getFirst();
    }

    /** Waits until the broker's log equals the leader's and is committed. */
    void waitForCatchUp(int brokerId) {
        waitUntil(() -> getBroker(brokerId)
                        .getLog()
                        .getEndPosition()
                        .equals(getBroker(leader).getLog().getEndPosition())
                && getBroker(brokerId).getLog().getCommittedOffset()
                        == getBroker(leader).getLog().getEndOffset());
    }

    private CommitRule getDefaultCommitRule() {
        return clusterVersion >= ClusterVersion.QUORUM_COMMIT
                        && isr.size() > Math.max(PartitionInfo.MIN_QUORUM_SIZE, minInsyncReplicas)
                ? CommitRule.QUORUM
                : CommitRule.ALL_MEMBERS;
    }

    private TopicInfo createOffsetsTopic() {
        PartitionInfo partition = new PartitionInfo(
                List.of(4),
                List.of(getBroker(4).directory.getId()),
                List.of(),
                List.of(4),
                4,
                coordinatorEpoch,
                /* partitionEpoch= */ coordinatorEpoch,
                1,
                1,
                PartitionInfo.NO_BROKER,
                /* recovering= */ false,
                -1,
                List.of());
        return new TopicInfo(
                new TopicId(9, 9), TopicInfo.OFFSETS_TOPIC_NAME, TopicConfig.DEFAULT, List.of(partition), null);
    }

    private ClusterImage createImage() {
        TreeMap<Integer, BrokerInfo> brokerInfos = new TreeMap<>();
        brokers.forEach(broker -> brokerInfos.put(broker.id, broker.createInfo()));
        PartitionInfo partition = new PartitionInfo(
                replicas,
                replicas.stream()
                        .map(id -> unadmittedReplicas.contains(id)
                                ? DirectoryId.NONE
                                : getBroker(id).directory.getId())
                        .toList(),
                targetReplicas,
                isr,
                leader,
                leaderEpoch,
                /* partitionEpoch= */ version - 1,
                minInsyncReplicas,
                recoveryMinInsyncReplicas,
                handoverTarget,
                leader == PartitionInfo.NO_BROKER,
                forcedElectionEpoch,
                addingReplicas,
                substitutes,
                incompleteReplicas,
                supersededReplicas != null
                        ? supersededReplicas
                        : replicas.stream().filter(id -> !isr.contains(id)).toList(),
                deletedPrefixes,
                commitRule != null ? commitRule : getDefaultCommitRule());
        TopicInfo topic = new TopicInfo(
                topicId, topicName, topicConfig, Collections.nCopies(partitionCount, partition), topicCreation);
        TreeMap<TopicId, TopicInfo> topics = new TreeMap<>(topicDeleted ? Map.of() : Map.of(topic.id(), topic));
        if (coordinatorEpoch >= 0) {
            TopicInfo offsetsTopic = createOffsetsTopic();
            topics.put(offsetsTopic.id(), offsetsTopic);
        }
        TreeMap<String, TopicInfo> topicsByName = new TreeMap<>();
        topics.values().forEach(info -> topicsByName.put(info.name(), info));
        return new ClusterImage(
                1,
                version,
                brokerInfos,
                topics,
                topicsByName,
                security,
                overrides,
                new TreeMap<>(),
                clusterVersion,
                RemoteStorageState.EMPTY,
                Placements.EMPTY,
                producerIdBounds,
                null);
    }

    @Override
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        if (request instanceof AlterPartitionsRequest alterPartitions) {
            proposals.addAll(alterPartitions.proposals());
            Proposal proposal = proposals.getLast();
            if (acceptsCompleteness
                    && proposal.incompleteReplicas() != null
                    && proposal.isr().equals(isr)
                    && proposal.partitionEpoch() == version - 1) {
                incompleteReplicas = proposal.incompleteReplicas();
                sendImage();
            }
        } else if (request instanceof DeleteRecordsRequest deletion) {
            storeDeletedPrefix(deletion.deletions().getFirst().prefix());
            sendImage();
        } else {
            positionReports.add((ReportPositionsRequest) request);
        }
        R response = request.createErrorResponse(proposalResult);
        callbackLoop.scheduleMs(1, () -> callback.accept(response));
    }
}
