package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;

/** Checks who is demoted while a slow network is the only fault. {@link ConvergenceChecker} checks the return. */
public final class DemotionChecker {
    private static final long DEMOTION_TIMEOUT_MS = 5_000;

    private final SimulatedCluster cluster;
    private int outlierId = PartitionInfo.NO_BROKER;

    /** From now on, only the broker of {@link #expectDemotion} may be demoted. */
    public DemotionChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.addImageListener(this::checkImage);
    }

    /** The broker must stay slow for {@link #DEMOTION_TIMEOUT_MS}. */
    public void expectDemotion(int brokerId) {
        outlierId = brokerId;
        cluster.getScheduler().scheduleMs(DEMOTION_TIMEOUT_MS, this::checkOutlier);
    }

    private void checkImage(ClusterImage image) {
        for (BrokerInfo broker : image.brokers().values()) {
            checkPromise(
                    broker.impairment() == null || broker.id() == outlierId,
                    "Demotion: broker %d is demoted for %s, but is no slower than the others",
                    broker.id(),
                    String.valueOf(broker.impairment()));
        }
    }

    private void checkOutlier() {
        ClusterImage image = cluster.getCommittedImage();
        BrokerInfo outlier = Objects.requireNonNull(image.brokers().get(outlierId));
        List<PartitionInfo> delayedPartitions = image.topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> partition.leader() == outlierId
                        && partition.getCompleteIsr().size() > 1)
                .toList();
        checkPromise(
                outlier.isSlow() && delayedPartitions.isEmpty(),
                "Demotion: broker %d has been slow for %d ms, has impairment %s, and leads %s",
                outlierId,
                DEMOTION_TIMEOUT_MS,
                String.valueOf(outlier.impairment()),
                delayedPartitions);
        CodeProbes.recordHit("check.outlier_demoted");
    }
}
