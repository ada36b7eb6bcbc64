package io.runflat.groups;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.groups.model.CoordinatorLookup;
import io.runflat.groups.model.GroupConfig;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.TopicSetting;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps groups to the partitions of the offsets topic, and creates the topic. Owned by the first shard's event loop. */
final class OffsetsTopic {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetsTopic.class);
    private static final long CREATION_TIMEOUT_MS = 5_000;
    private static final long CREATION_RETRY_DELAY_MS = 500;
    private static final String CREATION_IN_PROGRESS = TopicInfo.OFFSETS_TOPIC_NAME + " is being created";

    /** Only trimming removes entries. It frees whole segments, so they are small. */
    private static final Map<String, String> SETTINGS = Map.of(
            TopicSetting.CLEANUP_POLICY.getName(),
            "delete",
            TopicSetting.RETENTION_MS.getName(),
            "-1",
            TopicSetting.RETENTION_BYTES.getName(),
            "-1",
            TopicSetting.SEGMENT_BYTES.getName(),
            Integer.toString(16 << 20));

    private final int brokerId;
    private final CreateTopicsRequest.Topic topic;
    private final TopicDefaults topicDefaults;
    private final Shards shards;
    private final EventLoop loop;
    private final ControllerChannel controller;

    /** Not empty while a creation request is in flight. */
    private final List<Runnable> waitingLookups = new ArrayList<>();

    private boolean creationDelayed;
    private String missingReason = CREATION_IN_PROGRESS;

    OffsetsTopic(
            int brokerId,
            GroupConfig config,
            TopicDefaults topicDefaults,
            Shards shards,
            ControllerChannel controller) {
        this.brokerId = brokerId;
        this.topic = new CreateTopicsRequest.Topic(
                TopicInfo.OFFSETS_TOPIC_NAME,
                config.offsetsTopicPartitionCount(),
                config.offsetsTopicReplicationFactor(),
                List.of(),
                SETTINGS);
        this.topicDefaults = topicDefaults;
        this.shards = shards;
        this.loop = shards.getShards().getFirst().getLoop();
        this.controller = controller;
    }

    /** Returns null if the topic does not exist. The mapping is permanent, so the partition count must never change. */
    static @Nullable PartitionId findPartitionId(ClusterImage image, String groupId) {
        TopicInfo topic = image.topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        return topic == null
                ? null
                : new PartitionId(
                        topic.id(),
                        Math.abs(groupId.hashCode() % topic.partitions().size()));
    }

    /** Thread-safe. Answers inline once the topic exists, while a lease shows that the image is current. */
    void findCoordinators(List<String> groupIds, Consumer<List<CoordinatorLookup>> callback) {
        Runnable lookup = () -> {
            List<CoordinatorLookup> lookups =
                    groupIds.stream().map(this::findCoordinator).toList();
            confirmLookups(shards.hasLease() ? new ArrayDeque<>() : listOwnPartitions(groupIds), lookups, callback);
        };
        if (shards.getImage().topicsByName().containsKey(topic.name())) {
            lookup.run();
            return;
        }
        loop.execute(() -> {
            if (creationDelayed || shards.getImage().topicsByName().containsKey(topic.name())) {
                lookup.run();
                return;
            }
            waitingLookups.add(lookup);
            if (waitingLookups.size() == 1) {
                CreateTopicsRequest request = new CreateTopicsRequest(List.of(topic), topicDefaults, false);
                controller.send(request, CREATION_TIMEOUT_MS, loop, this::completeCreation);
            }
        });
    }

    private Queue<PartitionId> listOwnPartitions(List<String> groupIds) {
        ClusterImage image = shards.getImage();
        return groupIds.stream()
                .map(groupId -> findPartitionId(image, groupId))
                .filter(Objects::nonNull)
                .distinct()
                .filter(id -> Objects.requireNonNull(image.findPartition(id)).leader() == brokerId)
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /**
     * A replaced coordinator that named itself would keep a member from its successor, which then expires it while it
     * still reads.
     */
    private void confirmLookups(
            Queue<PartitionId> ownPartitions,
            List<CoordinatorLookup> lookups,
            Consumer<List<CoordinatorLookup>> callback) {
        PartitionId partitionId = ownPartitions.poll();
        if (partitionId == null) {
            callback.accept(lookups);
            return;
        }
        Shard shard = shards.getShard(partitionId);
        shard.getLoop().execute(() -> {
            Partition replica = shard.findPartition(partitionId);
            if (replica != null && replica.isLeadershipConfirmed()) {
                confirmLookups(ownPartitions, lookups, callback);
            } else {
                callback.accept(Collections.nCopies(lookups.size(), new CoordinatorLookup.Unconfirmed()));
            }
        });
    }

    private CoordinatorLookup findCoordinator(String groupId) {
        ClusterImage image = shards.getImage();
        PartitionId partitionId = findPartitionId(image, groupId);
        if (partitionId == null) {
            return new CoordinatorLookup.Unavailable(missingReason);
        }
        PartitionInfo partition = Objects.requireNonNull(image.findPartition(partitionId));
        if (shards.isCutOffFrom(partition)) {
            return new CoordinatorLookup.Unconfirmed();
        }
        BrokerInfo leader = image.brokers().get(partition.leader());
        return leader == null || leader.fenced()
                ? new CoordinatorLookup.Unavailable(
                        topic.name() + " partition " + partitionId.index() + " has no leader")
                : new CoordinatorLookup.Found(leader);
    }

    private void completeCreation(CreateTopicsRequest.Response response) {
        Outcome outcome = response.results().getFirst().outcome();
        if (outcome.isSuccess() || outcome.error() == ControllerError.TOPIC_ALREADY_EXISTS) {
            missingReason = CREATION_IN_PROGRESS;
        } else {
            String reason = "Cannot create " + topic.name() + " with offsets.topic.replication.factor="
                    + topic.replicationFactor() + " and offsets.topic.num.partitions=" + topic.partitionCount() + ": "
                    + Objects.requireNonNullElse(
                            outcome.message(), outcome.error().name());
            if (!reason.equals(missingReason)) {
                LOG.warn("Consumer groups are unavailable. {}", reason);
            }
            missingReason = reason;
        }
        creationDelayed = true;
        loop.scheduleMs(CREATION_RETRY_DELAY_MS, () -> creationDelayed = false);
        waitingLookups.forEach(Runnable::run);
        waitingLookups.clear();
    }
}
