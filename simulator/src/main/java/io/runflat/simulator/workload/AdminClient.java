package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.check.KeyValueChecker;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the workload's topics whenever they are missing, and changes them on request. */
public final class AdminClient extends SimulatedClient {
    private static final Logger LOG = LoggerFactory.getLogger(AdminClient.class);
    private static final long STEP_INTERVAL_MS = 100;
    private static final int MEAN_STEPS_PER_RETENTION_CHANGE = 10;
    private static final int MEAN_STEPS_UNTIL_TIERING = 30;
    private static final int TIMEOUT_MS = 3_000;
    private static final int REPLICATION_FACTOR = 3;

    private final HistoryChecker history;
    private final List<String> topicNames;

    /** Includes the compacted topic, which no request deletes or trims. */
    private final List<String> createdNames;

    private final List<TopicId> deletedTopicIds = new ArrayList<>();

    public AdminClient(SimulatedCluster cluster, HistoryChecker history, List<String> topicNames, boolean hasTable) {
        super(cluster, STEP_INTERVAL_MS);
        this.history = history;
        this.topicNames = topicNames;
        this.createdNames = new ArrayList<>(topicNames);
        if (hasTable) {
            createdNames.add(KeyValueChecker.TOPIC_NAME);
        }
    }

    /** Also creates a topic that no request deletes or trims. */
    public void addTopic(String name) {
        createdNames.add(name);
    }

    @Override
    public boolean isFinished() {
        return !changesRetention()
                && cluster.getCommittedImage().topicsByName().keySet().containsAll(createdNames);
    }

    private boolean changesRetention() {
        return cluster.getConfig().scenario() == Scenario.RETENTION_CHANGES && !isFinishing();
    }

    @Override
    void runStep() {
        if (changesRetention() && random.nextInt(MEAN_STEPS_PER_RETENTION_CHANGE) == 0) {
            changeRetention();
        }
        if (cluster.findTier() != null && !isFinishing() && random.nextInt(MEAN_STEPS_UNTIL_TIERING) == 0) {
            enableTiering();
        }
        for (String name : createdNames) {
            if (!cluster.getCommittedImage().topicsByName().containsKey(name)) {
                createTopic(name);
            }
        }
    }

    /** Also repeats an earlier deletion, which must not reach the topic that now has that name. */
    public void deleteTopic() {
        if (!deletedTopicIds.isEmpty()) {
            TopicId topicId = Randomness.pickElement(random, deletedTopicIds);
            sendRequest(
                    new DeleteTopicsRequest(List.of(topicId)),
                    response -> checkPromise(
                            !isSuccess(response), "P4: the deletion of deleted topic %s succeeded", topicId));
        }
        TopicInfo topic = cluster.getCommittedImage().topicsByName().get(Randomness.pickElement(random, topicNames));
        if (topic != null) {
            sendRequest(new DeleteTopicsRequest(List.of(topic.id())), response -> {
                if (isSuccess(response)) {
                    deletedTopicIds.add(topic.id());
                    cluster.getBrokers().forEach(broker -> checkTopicIsNotServed(broker, topic));
                }
            });
        }
    }

    private static void checkTopicIsNotServed(SimulatedBroker broker, TopicInfo topic) {
        for (int index = 0; index < topic.partitions().size(); index++) {
            Partition partition = broker.findPartition(new PartitionId(topic.id(), index));
            checkPromise(
                    partition == null || !partition.isLeadershipConfirmed(),
                    "P2: %s serves partition %d of topic %s after the acknowledgment of its deletion",
                    broker,
                    index,
                    topic.name());
        }
    }

    public void reassignPartition() {
        List<Integer> brokerIds =
                cluster.getBrokers().stream().map(SimulatedBroker::getNodeId).toList();
        int replicaCount = Math.min(brokerIds.size(), REPLICATION_FACTOR + (random.nextInt(4) == 0 ? 1 : 0));
        changeRandomPartition((topic, index) -> {
            boolean cancel = !topic.partitions().get(index).targetReplicas().isEmpty() && random.nextBoolean();
            var reassignment = new AlterReassignmentsRequest.Reassignment(
                    new PartitionId(topic.id(), index),
                    cancel ? null : Randomness.pickElements(random, brokerIds, replicaCount));
            return new AlterReassignmentsRequest(List.of(reassignment), true);
        });
    }

    /** Never below 2, where the promises end. */
    public void changeMinInsyncReplicas() {
        changeRandomPartition((topic, index) -> createSettingChange(
                topic, "min.insync.replicas", topic.partitions().get(index).minInsyncReplicas() == 2 ? "3" : "2"));
    }

    public void changeCommitRule() {
        changeRandomPartition((topic, _) ->
                createSettingChange(topic, "commit.rule", topic.config().allowsQuorumCommit() ? "all" : "quorum"));
    }

    private static AlterTopicConfigsRequest createSettingChange(TopicInfo topic, String name, String value) {
        var change = new AlterTopicConfigsRequest.Change(name, AlterTopicConfigsRequest.Operation.SET, value);
        return new AlterTopicConfigsRequest(
                List.of(new AlterTopicConfigsRequest.Topic(topic.id(), List.of(change), false)), false);
    }

    private void changeRetention() {
        TopicInfo topic = cluster.getCommittedImage().topicsByName().get(Randomness.pickElement(random, createdNames));
        if (topic == null) {
            return;
        }
        Map<String, String> settings = new TreeMap<>();
        if (topic.config().isCompacted()) {
            settings.put("cleanup.policy", random.nextInt(4) == 0 ? "compact" : "compact,delete");
            settings.put("retention.ms", "-1");
            settings.put("segment.bytes", "1024");
            settings.put("retention.bytes", drawLimit(256, 8 << 10));
        } else {
            settings.put("retention.ms", random.nextBoolean() ? "-1" : drawLimit(1_000, 8_000));
            settings.put("retention.bytes", drawLimit(1 << 10, 32 << 10));
            settings.put("segment.bytes", Integer.toString(Randomness.drawLogUniform(random, 2 << 10, 32 << 10)));
        }
        changeSettings(topic, settings);
    }

    private void changeSettings(TopicInfo topic, Map<String, String> settings) {
        List<AlterTopicConfigsRequest.Change> changes = settings.entrySet().stream()
                .map(setting -> new AlterTopicConfigsRequest.Change(
                        setting.getKey(), AlterTopicConfigsRequest.Operation.SET, setting.getValue()))
                .toList();
        sendRequest(
                new AlterTopicConfigsRequest(
                        List.of(new AlterTopicConfigsRequest.Topic(topic.id(), changes, false)), false),
                _ -> {});
    }

    private String drawLimit(int minValue, int maxValue) {
        return random.nextInt(3) == 0 ? "-1" : Integer.toString(Randomness.drawLogUniform(random, minValue, maxValue));
    }

    public void electPreferredLeader() {
        changeRandomPartition((topic, index) -> {
            var target = new ElectLeadersRequest.Target(
                    new PartitionId(topic.id(), index),
                    topic.partitions().get(index).leaderEpoch());
            return new ElectLeadersRequest(ElectLeadersRequest.Type.PREFERRED, List.of(target), false);
        });
    }

    public void trimLog() {
        TopicInfo topic = cluster.getCommittedImage().topicsByName().get(Randomness.pickElement(random, topicNames));
        if (topic != null) {
            PartitionId partitionId = new PartitionId(
                    topic.id(), random.nextInt(topic.partitions().size()));
            new RecordDeleter(cluster, history, random).deleteRecords(partitionId);
        }
    }

    private void createTopic(String name) {
        Map<String, String> settings = new TreeMap<>();
        settings.put("commit.rule", random.nextInt(4) == 0 ? "all" : "quorum");
        settings.put("retention.ms", Long.toString(cluster.getConfig().retentionMs()));
        settings.put("segment.bytes", Integer.toString(Randomness.drawLogUniform(random, 4 << 10, 256 << 10)));
        if (name.equals(KeyValueChecker.TOPIC_NAME) || name.equals(HistoryChecker.getTransactionTopicName(true))) {
            settings.put("cleanup.policy", "compact");
            settings.put("segment.bytes", Integer.toString(Randomness.drawLogUniform(random, 1 << 10, 32 << 10)));
            settings.put("segment.ms", Integer.toString(Randomness.drawLogUniform(random, 100, 3_000)));
            settings.put("delete.retention.ms", Integer.toString(Randomness.drawLogUniform(random, 1, 2_000)));
            settings.put("min.cleanable.dirty.ratio", Double.toString(random.nextDouble(0.6)));
        } else if (cluster.getConfig().retentionMs() < 0
                && cluster.getConfig().scenario() != Scenario.FORCED_ELECTIONS
                && random.nextInt(4) == 0) {
            settings.put("retention.bytes", Integer.toString(Randomness.drawLogUniform(random, 4 << 10, 128 << 10)));
        }
        if (cluster.findTier() != null && !settings.containsKey("cleanup.policy") && random.nextInt(4) > 0) {
            settings.putAll(drawTieredSettings());
        }
        var topic = new CreateTopicsRequest.Topic(
                name, cluster.getConfig().partitionsPerTopic(), REPLICATION_FACTOR, List.of(), settings);
        sendRequest(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false), _ -> {});
    }

    private Map<String, String> drawTieredSettings() {
        return new TreeMap<>(Map.of(
                "remote.storage.enable",
                "true",
                "segment.bytes",
                Integer.toString(Randomness.drawLogUniform(random, 1 << 10, 32 << 10)),
                "local.retention.ms",
                random.nextInt(4) == 0 ? "-2" : Integer.toString(Randomness.drawLogUniform(random, 1, 1_000)),
                "local.retention.bytes",
                random.nextInt(3) == 0 ? "-2" : Integer.toString(Randomness.drawLogUniform(random, 1, 1 << 10))));
    }

    /** A topic that was created without tiering gets it while it has records. */
    private void enableTiering() {
        TopicInfo topic = cluster.getCommittedImage().topicsByName().get(Randomness.pickElement(random, topicNames));
        if (topic != null && !topic.config().isTiered()) {
            changeSettings(topic, drawTieredSettings());
        }
    }

    private interface RequestFactory {
        ControllerRequest<?> createRequest(TopicInfo topic, int partitionIndex);
    }

    private void changeRandomPartition(RequestFactory factory) {
        ClusterImage image = cluster.getCommittedImage();
        if (!image.topics().isEmpty()) {
            TopicInfo topic =
                    Randomness.pickElement(random, List.copyOf(image.topics().values()));
            sendRequest(
                    factory.createRequest(
                            topic, random.nextInt(topic.partitions().size())),
                    _ -> {});
        }
    }

    private <R> void sendRequest(ControllerRequest<R> request, Consumer<R> callback) {
        cluster.sendThroughAnyBroker(request, TIMEOUT_MS, response -> {
            LOG.info("{} returned {}", request, response);
            callback.accept(response);
        });
    }

    private static boolean isSuccess(Outcome.Response response) {
        return response.outcomes().getFirst().isSuccess();
    }

    @Override
    public String toString() {
        return "admin client of " + topicNames;
    }
}
