package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;

/** Checks that a slow disk moves no leader outside the offsets topic, also during the backfill after it. */
public final class StableLeaderChecker {
    private final List<TopicInfo> initialTopics;

    public StableLeaderChecker(SimulatedCluster cluster) {
        this.initialTopics = cluster.getCommittedImage().topics().values().stream()
                .filter(topic -> !topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME))
                .toList();
    }

    public void checkImage(ClusterImage image) {
        if (image.brokers().values().stream().anyMatch(broker -> broker.shuttingDown() || broker.fenced())) {
            return;
        }
        for (TopicInfo initial : initialTopics) {
            List<PartitionInfo> partitions =
                    Objects.requireNonNull(image.topics().get(initial.id())).partitions();
            for (int index = 0; index < partitions.size(); index++) {
                checkPromise(
                        partitions.get(index).leaderEpoch()
                                == initial.partitions().get(index).leaderEpoch(),
                        "P5: a slow disk has moved the leader of %s-%d: %s",
                        initial.name(),
                        index,
                        partitions.get(index));
            }
        }
    }
}
