package io.runflat.simulator.workload;

import io.runflat.simulator.check.OwnershipChecker;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The members of one group of the consumer protocol, of which some are static. */
public final class ConsumerGroupClient extends SimulatedClient {
    private static final long STEP_INTERVAL_MS = 120;
    private static final List<Integer> PARTITION_INDEXES = List.of(0, 1);

    final String groupId;
    final OwnershipChecker checker;
    private final List<SimulatedConsumerMember> members;

    public ConsumerGroupClient(SimulatedCluster cluster, String groupId) {
        super(cluster, STEP_INTERVAL_MS);
        this.groupId = groupId;
        this.checker = new OwnershipChecker(groupId);
        this.members = IntStream.range(0, random.nextInt(2, 4))
                .mapToObj(
                        index -> new SimulatedConsumerMember(this, random.nextInt(3) == 0 ? "instance-" + index : null))
                .toList();
    }

    /** After the faults, each partition of the offsets topic must have a member of its own. */
    @Override
    public boolean isFinished() {
        List<Integer> ownedIndexes = new ArrayList<>();
        for (SimulatedConsumerMember member : members) {
            Set<Integer> indexes = member.findFinalPartitions();
            if (indexes == null || indexes.size() > 1) {
                return false;
            }
            ownedIndexes.addAll(indexes);
        }
        return ownedIndexes.stream().sorted().toList().equals(PARTITION_INDEXES);
    }

    @Override
    void runStep() {
        members.forEach(SimulatedConsumerMember::runStep);
    }

    @Override
    public String toString() {
        return groupId + " with members " + members;
    }
}
