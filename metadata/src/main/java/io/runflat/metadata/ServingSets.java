package io.runflat.metadata;

import java.util.List;
import java.util.stream.Stream;

/**
 * Lists the sets of brokers that can serve a partition without a controller, so that one member of each must apply a
 * decision that ends this. Such a set is the ISR, or else each quorum of the voters: a leader may have missed a
 * removal.
 */
public final class ServingSets {
    /** A larger quorum counts as this size. That only awaits more brokers, and bounds the number of sets. */
    private static final int MAX_SET_SIZE = 3;

    private ServingSets() {}

    /** Each quorum includes the current leader, whose predecessor is fenced or waits for it. Sets may repeat. */
    public static Stream<List<Integer>> listSets(PartitionInfo partition) {
        if (!partition.commitRule().allowsLaggingMembers()) {
            return Stream.of(partition.isr());
        }
        int size = Math.min(MAX_SET_SIZE, partition.getElectionQuorumSize());
        List<Integer> requiredIds = partition.recovering() ? List.of() : List.of(partition.leader());
        Stream<List<Integer>> quorums = extendSet(partition, requiredIds, size);
        return partition.countIsrSlots() < size ? Stream.concat(quorums, Stream.of(partition.isr())) : quorums;
    }

    /** Returns each set of {@code size} voters in distinct slots that includes {@code memberIds}, in every order. */
    private static Stream<List<Integer>> extendSet(PartitionInfo partition, List<Integer> memberIds, int size) {
        if (memberIds.size() == size) {
            return Stream.of(memberIds);
        }
        List<Integer> slots = memberIds.stream().map(partition::getSlot).toList();
        return partition.getVoters().stream()
                .filter(voterId -> !slots.contains(partition.getSlot(voterId)))
                .map(voterId ->
                        Stream.concat(memberIds.stream(), Stream.of(voterId)).toList())
                .flatMap(extendedIds -> extendSet(partition, extendedIds, size));
    }
}
