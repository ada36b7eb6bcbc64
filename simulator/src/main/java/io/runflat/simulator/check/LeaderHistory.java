package io.runflat.simulator.check;

import static io.runflat.simulator.client.KafkaClient.NO_BROKER;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;

/** Records when each broker last led one partition, according to the committed metadata. */
public final class LeaderHistory {
    private final SimulatedCluster cluster;
    private final String topicName;
    private final int partitionIndex;
    private final Map<Integer, Long> leadershipEndTimesMs = new HashMap<>();
    private int leaderId = NO_BROKER;

    public LeaderHistory(SimulatedCluster cluster, String topicName, int partitionIndex) {
        this.cluster = cluster;
        this.topicName = topicName;
        this.partitionIndex = partitionIndex;
        recordImage(cluster.getCommittedImage());
        cluster.addImageListener(this::recordImage);
    }

    public boolean hasLedWithin(int brokerId, long periodMs) {
        Long endTimeMs = leadershipEndTimesMs.get(brokerId);
        return brokerId == leaderId
                || (endTimeMs != null && cluster.getScheduler().getNowMs() - endTimeMs < periodMs);
    }

    private void recordImage(ClusterImage image) {
        leadershipEndTimesMs.put(leaderId, cluster.getScheduler().getNowMs());
        TopicInfo topic = image.topicsByName().get(topicName);
        leaderId = topic == null
                ? NO_BROKER
                : topic.partitions().get(partitionIndex).leader();
    }
}
