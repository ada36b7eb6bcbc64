package io.runflat.simulator.workload;

import io.runflat.simulator.check.GroupChecker;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;

/** The members of one consumer group, of which some are static. */
public final class GroupClient extends SimulatedClient {
    private static final long STEP_INTERVAL_MS = 120;

    final String groupId;
    final GroupChecker checker;
    private final List<SimulatedGroupMember> members;

    public GroupClient(SimulatedCluster cluster, String groupId) {
        super(cluster, STEP_INTERVAL_MS);
        this.groupId = groupId;
        this.checker = new GroupChecker(groupId);
        this.members = IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(index -> new SimulatedGroupMember(
                        this,
                        Randomness.pickElement(random, List.of(ClientPolicy.values())),
                        random.nextInt(3) == 0 ? "instance-" + index : null))
                .toList();
    }

    /** After the faults, all members must have fetched and committed offsets in the same generation. */
    @Override
    public boolean isFinished() {
        int generation = members.getFirst().getGeneration();
        return members.stream().allMatch(member -> member.isFinished() && member.getGeneration() == generation);
    }

    @Override
    void runStep() {
        members.forEach(SimulatedGroupMember::runStep);
    }

    @Override
    public String toString() {
        return groupId + " with members " + members;
    }
}
