package io.runflat.controller.admin;

import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.broker.BrokerControl;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a written revocation of an ACL or a credential is in effect: when no broker can serve any partition
 * without it. The revocation stays applied if an unreachable ISR prevents that.
 *
 * <p>A revocation does not end a leadership, as a topic's deletion does. A fencing does, so the {@link ServingBarrier}
 * starts only once every broker without the revocation is fenced.
 *
 * <p>Deleting an ACL, creating a denial, changing or deleting a credential, and replacing the bootstrap password are
 * revocations. A grant waits only under {@code allow.everyone.if.no.acl.found}. The wait includes an ISR that a forced
 * election has replaced, and after an accepted loss of metadata each broker that has not restarted.
 */
public final class Revocations {
    private static final class Revocation {
        private final long version;
        private @Nullable ServingBarrier barrier;
        private @Nullable Outcome outcome;

        Revocation(long version) {
            this.version = version;
        }
    }

    private final MetadataWriter writer;
    private final MetadataState state;
    private final BrokerControl brokers;
    private final List<Revocation> pendingRevocations = new ArrayList<>();

    public Revocations(MetadataWriter writer, BrokerControl brokers) {
        this.writer = writer;
        this.state = writer.getState();
        this.brokers = brokers;
    }

    /** The result is null until the written metadata is in effect, or an ISR that may lack it is unreachable. */
    Supplier<@Nullable Outcome> trackWrittenVersion() {
        Revocation revocation = new Revocation(writer.getWrittenVersion());
        brokers.requireWrittenVersionForUnfencing();
        pendingRevocations.add(revocation);
        return () -> findOutcome(revocation);
    }

    public void advanceTime(long elapsedMs) {
        pendingRevocations.removeIf(revocation -> {
            if (revocation.barrier != null) {
                revocation.barrier.advanceTime(elapsedMs);
            } else if (revocation.outcome == null && brokers.getLowestAppliedVersion() >= revocation.version) {
                revocation.barrier = new ServingBarrier(
                        state, brokers, writer.getWrittenVersion(), listServingIsrs(revocation.version));
            }
            return findOutcome(revocation) != null;
        });
    }

    /**
     * Omits the partitions whose replicas have all applied {@code version}. The ISRs of a deleted topic may serve it
     * until its tombstone is removed.
     */
    private List<List<Integer>> listServingIsrs(long version) {
        List<Integer> laggingIds = state.getBrokers().stream()
                .map(BrokerInfo::id)
                .filter(brokerId -> brokers.getSession(brokerId).getAppliedVersion() < version)
                .toList();
        List<List<Integer>> isrs = new ArrayList<>(ServingBarrier.listDistinctIsrs(state.getPartitionIndex()
                .createSelection()
                .addReplicasOf(laggingIds)
                .streamIds()
                .map(id -> Objects.requireNonNull(state.findPartition(id)))));
        state.getTombstones().forEach(tombstone -> isrs.addAll(tombstone.isrs()));
        isrs.addAll(state.getReplacedIsrs().keySet());
        return isrs;
    }

    private @Nullable Outcome findOutcome(Revocation revocation) {
        if (revocation.outcome == null) {
            revocation.outcome = evaluateRevocation(revocation);
        }
        return revocation.outcome;
    }

    private @Nullable Outcome evaluateRevocation(Revocation revocation) {
        ServingBarrier barrier = revocation.barrier;
        if (ServingBarrier.getVersionOfAllBrokers(state, brokers) >= revocation.version
                || (barrier != null && barrier.isComplete())) {
            return Outcome.SUCCESS;
        }
        List<Integer> isr = barrier == null ? null : barrier.findUnreachableIsr();
        return isr == null
                ? null
                : new Outcome(
                        ControllerError.TIMED_OUT,
                        "The change is stored, but brokers " + isr + " are unreachable and may still serve their"
                                + " partitions without it, until one of them is reconnected, restarted or unregistered");
    }
}
