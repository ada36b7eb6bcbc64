package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a member of the consumer group protocol is fenced once another has received its partition. Epochs order
 * the assignments, because a response can be delayed.
 */
public final class OwnershipChecker {
    private final String groupId;

    /** By partition index, the highest epoch with which a member has gained it. */
    private final Map<Integer, Integer> assignmentEpochs = new HashMap<>();

    /** Until a group has offsets, it expires when it is empty, and its epochs start again. */
    private boolean hasOffsets;

    public OwnershipChecker(String groupId) {
        this.groupId = groupId;
    }

    public void recordCommit() {
        hasOffsets = true;
    }

    /**
     * Called when a member sends a heartbeat or a commit.
     *
     * @param ownedEpochs the member's partitions, each with the epoch in which it has learned of it
     */
    public RequestCheck startRequest(Map<Integer, Integer> ownedEpochs) {
        List<Integer> reassigned = ownedEpochs.entrySet().stream()
                .filter(owned -> assignmentEpochs.getOrDefault(owned.getKey(), 0) > owned.getValue())
                .map(Map.Entry::getKey)
                .toList();
        boolean isOrdered = hasOffsets;
        return (epoch, gainedIndexes) -> {
            checkPromise(
                    reassigned.isEmpty(),
                    "Groups: %s accepted a request in epoch %d of a member whose partitions %s have a later owner",
                    groupId,
                    epoch,
                    reassigned);
            if (isOrdered) {
                gainedIndexes.forEach(index -> assignmentEpochs.merge(index, epoch, Math::max));
            }
        };
    }

    public interface RequestCheck {
        void recordSuccess(int epoch, List<Integer> gainedIndexes);
    }
}
