package io.runflat.groups.transaction;

import io.runflat.common.PartitionId;
import io.runflat.groups.log.StoredProducer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The grants of one transactional ID's current transaction. Each is registered before that transaction's end, so its
 * participant gets the decision, and rejects a batch whose grant arrives later. Owned by the shard's event loop.
 */
final class Grants {
    private final Set<PartitionId> unregistered = new TreeSet<>();
    private long number;
    private boolean isEnding;

    /** Returns false once a write may end the transaction. Even one that has failed can still commit. */
    boolean tryGrant(StoredProducer stored, PartitionId participant) {
        applyState(stored);
        if (!isEnding) {
            unregistered.add(participant);
        }
        return !isEnding;
    }

    /** Returns the participants that must be added before the write that ends the transaction. */
    List<PartitionId> startEnd(StoredProducer stored) {
        applyState(stored);
        isEnding = true;
        return List.copyOf(unregistered);
    }

    boolean isIdle(StoredProducer stored) {
        applyState(stored);
        return !isEnding && unregistered.isEmpty();
    }

    private void applyState(StoredProducer stored) {
        if (number != stored.getNumber()) {
            number = stored.getNumber();
            isEnding = false;
            unregistered.clear();
        }
        unregistered.removeIf(participant -> stored.getParticipants().contains(participant));
    }
}
