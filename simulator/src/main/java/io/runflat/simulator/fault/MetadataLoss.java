package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.DescribeQuorumRequest.ElectionStatus;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts all power once, discards a suffix of the committed metadata, and accepts that loss. After the faults it acts as
 * an operator: it ends the elections that wait although every broker has replied, and then stops retaining logs.
 */
final class MetadataLoss {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataLoss.class);
    private static final long CHECK_INTERVAL_MS = 2_000;

    private final SimulatedCluster cluster;
    private final ProcessFaults processFaults;
    private final RandomGenerator random;
    private List<ElectionStatus> previousElections = List.of();

    MetadataLoss(SimulatedCluster cluster, ProcessFaults processFaults) {
        this.cluster = cluster;
        this.processFaults = processFaults;
        this.random = cluster.getScheduler().createRandom();
    }

    void scheduleLoss(FaultTimer timer) {
        cluster.getScheduler().scheduleMs(random.nextInt(cluster.getConfig().faultPhaseMs()), () -> {
            CodeProbes.recordHit("fault.metadata_loss");
            processFaults.cutAllPower();
            cluster.loseMetadata();
        });
        timer.runAtEndOfFaults(this::checkCluster);
    }

    private void checkCluster() {
        cluster.sendThroughAnyBroker(new DescribeQuorumRequest(), CHECK_INTERVAL_MS, this::forceElections);
        ClusterImage image = cluster.getCommittedImage();
        if (!image.hasLogSearch() && image.overrides().retainsUnassignedLogs(1)) {
            var defaults = new AlterBrokerConfigsRequest.Broker(BrokerOverrides.CLUSTER_DEFAULT, List.of(), true);
            sendRequest(new AlterBrokerConfigsRequest(List.of(defaults), false));
        }
        cluster.getScheduler().scheduleMs(CHECK_INTERVAL_MS, this::checkCluster);
    }

    /** The run has one history of the metadata, so the highest of divergent logs has every committed record. */
    private void forceElections(DescribeQuorumRequest.Response response) {
        List<ElectionStatus> elections = Objects.requireNonNullElse(response.elections(), List.of());
        for (ElectionStatus election : elections) {
            PartitionInfo partition = cluster.getCommittedImage().findPartition(election.partitionId());
            if (partition != null
                    && previousElections.contains(election)
                    && election.repliedBrokers().containsAll(partition.replicas())
                    && (!partition.isSearchingLogs() || List.of().equals(response.searchAwaitedBrokers()))) {
                Integer brokerId = election.divergentLogs().isEmpty()
                        ? null
                        : election.divergentLogs().getFirst().brokerId();
                CodeProbes.recordHit(brokerId == null ? "fault.election_forced" : "fault.divergent_log_chosen");
                var target = new ElectLeadersRequest.Target(election.partitionId(), election.leaderEpoch(), brokerId);
                sendRequest(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));
            }
        }
        previousElections = elections;
    }

    private <R> void sendRequest(ControllerRequest<R> request) {
        cluster.sendThroughAnyBroker(
                request, CHECK_INTERVAL_MS, response -> LOG.info("{} returned {}", request, response));
    }
}
