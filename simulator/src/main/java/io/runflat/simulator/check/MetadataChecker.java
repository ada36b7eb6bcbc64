package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks each committed metadata image against its predecessor. */
public final class MetadataChecker {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataChecker.class);

    private final ReplicaChecker replicaChecker;
    private final LongSupplier acceptedLossVersion;
    private final Set<TopicId> createdTopicIds = new HashSet<>();
    private final Map<String, Integer> maxLeaderEpochsByName = new HashMap<>();
    private ClusterImage previous = ClusterImage.EMPTY;

    public MetadataChecker(ReplicaChecker replicaChecker, LongSupplier acceptedLossVersion) {
        this.acceptedLossVersion = acceptedLossVersion;
        this.replicaChecker = replicaChecker;
    }

    public void checkImage(ClusterImage image) {
        checkPromise(image.version() >= previous.version(), "P4: metadata version %d regressed", previous.version());
        for (BrokerInfo broker : image.brokers().values()) {
            BrokerInfo before = previous.brokers().get(broker.id());
            if (!broker.equals(before)) {
                LOG.debug("Version {}: {}", image.version(), broker);
            }
            // An accepted loss restores old registrations, which cannot serve.
            if (before != null && previous.version() != acceptedLossVersion.getAsLong()) {
                checkPromise(broker.epoch() >= before.epoch(), "P4: %s regressed to %s", before, broker);
            }
        }
        for (TopicInfo topic : image.topics().values()) {
            TopicInfo before = previous.topics().get(topic.id());
            if (before == null) {
                checkNewTopic(topic);
            }
            for (int index = 0; index < topic.partitions().size(); index++) {
                checkPartition(image, topic, new PartitionId(topic.id(), index));
            }
        }
        previous = image;
    }

    private void checkNewTopic(TopicInfo topic) {
        checkPromise(createdTopicIds.add(topic.id()), "P4: deleted topic %s exists again", topic);
        int usedEpoch = maxLeaderEpochsByName.getOrDefault(topic.name(), -1);
        checkPromise(
                topic.partitions().stream().allMatch(partition -> partition.leaderEpoch() > usedEpoch),
                "P4: %s does not start above leader epoch %d, which its name has used",
                topic,
                usedEpoch);
    }

    private void checkPartition(ClusterImage image, TopicInfo topic, PartitionId partitionId) {
        PartitionInfo before = previous.findPartition(partitionId);
        PartitionInfo after = topic.partitions().get(partitionId.index());
        if (after.equals(before)) {
            return;
        }
        LOG.debug("Version {}: {} ({}) is {}", image.version(), partitionId, topic.name(), after);
        maxLeaderEpochsByName.merge(topic.name(), after.leaderEpoch(), Math::max);
        checkPromise(
                after.replicas().containsAll(after.isr())
                        && (after.leader() == PartitionInfo.NO_BROKER
                                || after.isr().contains(after.leader())),
                "P4: the leader, ISR and replicas of %s are inconsistent: %s",
                partitionId,
                after);
        if (before != null
                && !after.equals(after.deletedPrefixes().positions().stream()
                        .reduce(before, PartitionInfo::withDeletedPrefix, (_, last) -> last))) {
            int minLeaderEpoch = before.leaderEpoch() + (after.leader() == before.leader() ? 0 : 1);
            checkPromise(
                    after.partitionEpoch() > before.partitionEpoch() && after.leaderEpoch() >= minLeaderEpoch,
                    "P4: an epoch of %s did not increase from %s to %s",
                    partitionId,
                    before,
                    after);
        }
        if (before != null) {
            replicaChecker.getVoteChecker().checkChange(partitionId, before, after);
        }
        replicaChecker.checkElectionPremises(partitionId);
    }
}
