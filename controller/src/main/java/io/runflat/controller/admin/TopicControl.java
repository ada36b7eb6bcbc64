package io.runflat.controller.admin;

import static io.runflat.control.protocol.CreateTopicsRequest.USE_DEFAULT;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.CreateTopicsRequest.CreatedTopic;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.balance.Pins;
import io.runflat.controller.partition.PartitionControl;
import io.runflat.controller.validation.ClusterCapacity;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.controller.validation.TopicValidation;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicCreation;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicState;
import io.runflat.placement.ReplicaPlacer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, extends and deletes topics. */
public final class TopicControl {
    private static final Logger LOG = LoggerFactory.getLogger(TopicControl.class);

    /** The partitions to add. {@code assignments} is empty for automatic placement. */
    private record Layout(int partitionCount, int replicationFactor, List<List<Integer>> assignments) {}

    private final int placementWidth;
    private final MetadataWriter writer;
    private final MetadataState state;
    private final PartitionControl partitions;
    private final TopicTombstones tombstones;
    private final RandomGenerator random;

    public TopicControl(
            int placementWidth,
            MetadataWriter writer,
            PartitionControl partitions,
            TopicTombstones tombstones,
            RandomGenerator random) {
        this.placementWidth = placementWidth;
        this.writer = writer;
        this.state = writer.getState();
        this.partitions = partitions;
        this.tombstones = tombstones;
        this.random = random;
    }

    public CreateTopicsRequest.Response createTopics(CreateTopicsRequest request, ClusterCapacity capacity) {
        ReplicaPlacer placer = new ReplicaPlacer(state, placementWidth);
        List<CreateTopicsRequest.Result> results = new ArrayList<>();
        for (CreateTopicsRequest.Topic topic : request.topics()) {
            try {
                results.add(
                        new CreateTopicsRequest.Result(Outcome.SUCCESS, createTopic(request, topic, placer, capacity)));
            } catch (RejectionException rejection) {
                results.add(new CreateTopicsRequest.Result(rejection.getOutcome(), null));
            }
        }
        return new CreateTopicsRequest.Response(results);
    }

    private CreatedTopic createTopic(
            CreateTopicsRequest request,
            CreateTopicsRequest.Topic topic,
            ReplicaPlacer placer,
            ClusterCapacity capacity) {
        if (request.topics().size() > TopicValidation.MAX_TOPICS_PER_REQUEST) {
            throw new RejectionException(
                    ControllerError.POLICY_VIOLATION,
                    "The request has " + request.topics().size() + " topics; the limit is "
                            + TopicValidation.MAX_TOPICS_PER_REQUEST);
        }
        TopicValidation.checkNewTopic(state, topic.name());
        tombstones.checkNameIsReleased(topic.name());
        BrokerDefaults defaults = BrokerDefaults.collectDefaults(state);
        TopicConfig requested = TopicValidation.parseConfig(
                state,
                topic.settings(),
                defaults.overrideSettings(request.defaults().settings()));
        TopicValidation.checkCompaction(topic.name(), requested);
        TopicValidation.checkTiering(state, topic.name(), TopicConfig.DEFAULT, requested);
        TopicConfig config = defaults.raiseRetention(requested, requested.brokerDefaults());
        Layout layout = resolveLayout(topic, request.defaults());
        List<List<Integer>> assignments = placePartitions(
                layout, List.of(), ClusterCapacity.estimateTopic(topic.name(), config), placer, capacity);
        TopicId topicId = request.validateOnly() ? new TopicId(0, 0) : TopicId.generate(random);
        if (!request.validateOnly()) {
            LOG.info("Creating topic {} with ID {} and {} partitions", topic.name(), topicId, layout.partitionCount());
            TopicCreation creation = describeCreation(topic.name());
            if (creation.hasPredecessor()) {
                partitions.recordTopicRecreation();
            }
            writer.writeRecord(new MetadataRecord.Topic(topicId, topic.name(), config, creation));
            addPartitions(state.getTopic(topicId), layout, assignments, placer);
        }
        return new CreatedTopic(topicId, layout.partitionCount(), layout.replicationFactor(), config);
    }

    private TopicCreation describeCreation(String topicName) {
        boolean recordsProducerId = state.getClusterVersion() >= ClusterVersion.PRODUCER_ID_BOUND
                && state.getNextProducerId() >= AllocateProducerIdsRequest.MIN_PRODUCER_ID;
        return new TopicCreation(
                state.getInitialLeaderEpoch(),
                state.hasDeletedTopicName(topicName),
                recordsProducerId ? state.getNextProducerId() : null);
    }

    private static Layout resolveLayout(CreateTopicsRequest.Topic topic, TopicDefaults defaults) {
        List<List<Integer>> assignments = topic.assignments();
        if (assignments.isEmpty()) {
            return new Layout(
                    topic.partitionCount() == USE_DEFAULT ? defaults.partitionCount() : topic.partitionCount(),
                    topic.replicationFactor() == USE_DEFAULT ? defaults.replicationFactor() : topic.replicationFactor(),
                    assignments);
        }
        if (topic.partitionCount() != USE_DEFAULT || topic.replicationFactor() != USE_DEFAULT) {
            throw new RejectionException(
                    ControllerError.INVALID_REQUEST,
                    "With replica assignments, the partition count and the replication factor must be -1");
        }
        return new Layout(assignments.size(), assignments.getFirst().size(), assignments);
    }

    private void checkLayout(Layout layout) {
        TopicValidation.checkAddedPartitionCount(state, layout.partitionCount());
        if (layout.assignments().isEmpty()) {
            TopicValidation.checkReplicationFactor(state, layout.replicationFactor());
        } else if (layout.assignments().size() == layout.partitionCount()) {
            TopicValidation.checkAssignments(state, layout.assignments(), layout.replicationFactor());
        } else {
            throw new RejectionException(
                    ControllerError.INVALID_REPLICA_ASSIGNMENT,
                    "The request adds " + layout.partitionCount() + " partitions but has "
                            + layout.assignments().size() + " assignments");
        }
    }

    /** Returns the replicas of each new partition, after charging them and {@code topicBytes} to {@code capacity}. */
    private List<List<Integer>> placePartitions(
            Layout layout,
            List<PartitionInfo> existing,
            long topicBytes,
            ReplicaPlacer placer,
            ClusterCapacity capacity) {
        checkLayout(layout);
        capacity.checkPartitions(layout.partitionCount(), layout.replicationFactor());
        List<List<Integer>> assignments = layout.assignments().isEmpty()
                ? placer.placeReplicas(existing, layout.partitionCount(), layout.replicationFactor())
                : layout.assignments();
        capacity.reserveReplicas(
                assignments,
                topicBytes + ClusterCapacity.estimatePartitions(layout.partitionCount(), layout.replicationFactor()));
        return assignments;
    }

    private void addPartitions(TopicState topic, Layout layout, List<List<Integer>> assignments, ReplicaPlacer placer) {
        int startIndex = topic.getPartitions().size();
        for (List<Integer> replicas : assignments) {
            List<DirectoryId> directories =
                    replicas.stream().map(placer::assignDirectory).toList();
            partitions.createPartition(
                    new PartitionId(topic.getId(), topic.getPartitions().size()), replicas, directories);
        }
        if (!layout.assignments().isEmpty()) {
            Pins.pinPartitions(writer, topic, startIndex);
        }
    }

    public Outcome.Response createPartitions(CreatePartitionsRequest request, ClusterCapacity capacity) {
        ReplicaPlacer placer = new ReplicaPlacer(state, placementWidth);
        return RejectionException.collectOutcomes(request.topics(), extension -> {
            TopicState topic = EpochChecks.requireTopic(state, extension.topicId());
            TopicValidation.checkNotInternal(topic, "add partitions to");
            int currentCount = topic.getPartitions().size();
            if (extension.partitionCount() <= currentCount) {
                throw new RejectionException(
                        ControllerError.INVALID_PARTITIONS,
                        "Topic " + topic.getName() + " has " + currentCount + " partitions; the requested count "
                                + extension.partitionCount() + " is not higher");
            }
            int replicationFactor = state.getPlacements()
                    .getReplicationFactor(
                            new PartitionId(topic.getId(), 0),
                            topic.getPartitions().getFirst());
            Layout layout =
                    new Layout(extension.partitionCount() - currentCount, replicationFactor, extension.assignments());
            List<List<Integer>> assignments = placePartitions(layout, topic.getPartitions(), 0, placer, capacity);
            if (!request.validateOnly()) {
                addPartitions(topic, layout, assignments, placer);
            }
        });
    }

    /**
     * The result is null until no broker can serve a deleted topic, or an ISR that may serve it is unreachable. A
     * repeated deletion waits for the first one.
     */
    public Supplier<Outcome.@Nullable Response> deleteTopics(DeleteTopicsRequest request, boolean isDeletionEnabled) {
        List<TopicId> topicIds = request.topicIds();
        Map<TopicId, String> deletedNames = new HashMap<>();
        List<Outcome> outcomes = RejectionException.collectOutcomes(
                        topicIds,
                        id -> deletedNames.put(
                                id,
                                Objects.requireNonNullElseGet(
                                        tombstones.findReservedName(id), () -> deleteTopic(id, isDeletionEnabled))))
                .outcomes();
        return () -> deletedNames.values().stream().anyMatch(tombstones::isReleaseExpected)
                ? null
                : new Outcome.Response(IntStream.range(0, topicIds.size())
                        .mapToObj(index -> outcomes.get(index).isSuccess()
                                ? tombstones.getDeletionOutcome(
                                        Objects.requireNonNull(deletedNames.get(topicIds.get(index))))
                                : outcomes.get(index))
                        .toList());
    }

    /**
     * Returns the name. Clients track leader epochs by topic name and ignore lower ones, so a successor must start
     * above this topic.
     */
    private String deleteTopic(TopicId topicId, boolean isDeletionEnabled) {
        TopicState topic = EpochChecks.requireTopic(state, topicId);
        TopicValidation.checkDeletion(state, topic, isDeletionEnabled);
        int initialLeaderEpoch = state.getInitialLeaderEpoch();
        for (PartitionInfo partition : topic.getPartitions()) {
            initialLeaderEpoch = Math.max(initialLeaderEpoch, partition.leaderEpoch() + 1);
        }
        LOG.info("Deleting topic {} with ID {}", topic.getName(), topicId);
        writer.writeRecord(new MetadataRecord.InitialLeaderEpoch(initialLeaderEpoch, topic.getName()));
        writer.writeRecord(new MetadataRecord.TopicRemoval(topicId));
        if (topic.getConfig().isTiered()) {
            writer.writeRecord(new MetadataRecord.RemoteTopicDeletion(topicId, /* isPending= */ true));
        }
        tombstones.addTombstone(topic);
        return topic.getName();
    }
}
