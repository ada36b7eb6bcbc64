package io.runflat.simulator.workload;

import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Shards;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One client's view of one partition. It comes from any broker, so it may be outdated and name a deposed leader. */
final class ClientMetadata {
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final String topicName;
    private final int partitionIndex;
    private ClusterImage image = ClusterImage.EMPTY;
    private boolean olderImageAllowed;

    ClientMetadata(SimulatedCluster cluster, String topicName, int partitionIndex) {
        this.cluster = cluster;
        this.random = cluster.getScheduler().createRandom();
        this.topicName = topicName;
        this.partitionIndex = partitionIndex;
    }

    /** Refreshes the view, and returns null if it has no broker for the partition. */
    @Nullable
    ClientConnection openConnection(boolean anyReplica) {
        Shards shards = Randomness.pickElement(random, cluster.getBrokers()).findShards();
        if (shards != null && isAcceptable(shards.getImage())) {
            image = shards.getImage();
        }
        olderImageAllowed = false;
        TopicInfo topic = image.topicsByName().get(topicName);
        if (topic == null) {
            return null;
        }
        PartitionInfo info = topic.partitions().get(partitionIndex);
        int brokerId = anyReplica ? Randomness.pickElement(random, info.replicas()) : info.leader();
        return brokerId == PartitionInfo.NO_BROKER
                ? null
                : ClientConnection.connectTo(
                        cluster, cluster.getBroker(brokerId), new PartitionId(topic.id(), partitionIndex));
    }

    /** The next refresh may return to an older leader of the same topic. */
    void allowOlderImageOnce() {
        olderImageAllowed = true;
    }

    private boolean isAcceptable(ClusterImage candidate) {
        TopicInfo topic = image.topicsByName().get(topicName);
        return candidate.version() > image.version()
                || (olderImageAllowed && topic != null && candidate.topics().get(topic.id()) != null);
    }

    @Override
    public String toString() {
        return topicName + "-" + partitionIndex;
    }
}
