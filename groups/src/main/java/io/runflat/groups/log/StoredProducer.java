package io.runflat.groups.log;

import io.runflat.common.PartitionId;
import io.runflat.groups.log.LogEntry.BaseState;
import io.runflat.groups.log.LogEntry.TransactionUpdate;
import io.runflat.groups.log.TransactionChange.AllocatedId;
import io.runflat.groups.log.TransactionChange.Decision;
import io.runflat.groups.log.TransactionChange.LastDecision;
import io.runflat.groups.log.TransactionChange.Outcome;
import io.runflat.groups.log.TransactionChange.ParticipantsAdded;
import io.runflat.groups.log.TransactionChange.ProducerInitialized;
import io.runflat.groups.log.TransactionChange.ProducerSnapshot;
import io.runflat.groups.model.ProducerEpoch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The committed state of one transactional ID. Only log replay changes it. */
public final class StoredProducer {
    /** Leaves one epoch for the control batches of a producer ID's last transaction. */
    public static final short MAX_EPOCH = Short.MAX_VALUE - 1;

    /** Includes the entry in a sorted set, and the queue of a decision's delivery. */
    public static final int PARTICIPANT_BYTES = 128;

    private static final int PRODUCER_BYTES = 400;

    /** Keeps a decision far below the size limit of an entry. */
    private static final int MAX_BASE_PARTICIPANT_COUNT = 10_000;

    /** The log offset at which the producer ID or the number last changed. Replicas may differ in it. */
    long changeOffset;

    private final String transactionalId;
    private final SortedSet<PartitionId> participants = new TreeSet<>();
    private final List<Decision> decisions = new ArrayList<>();
    private ProducerEpoch current;
    private int originLeaderEpoch;
    private int timeoutMs;
    private long number;
    private long initRequestId;
    private long updateTimeMs;
    private long startWallClockMs = -1;
    private int undeliveredCount;
    private @Nullable LastDecision lastDecision;
    private @Nullable ProducerEpoch previousEpoch;

    StoredProducer(TransactionUpdate update, ProducerInitialized change) {
        transactionalId = update.transactionalId();
        // Flink takes epoch 0 to mean that the ID was unused.
        current = new ProducerEpoch(change.spareId().producerId(), (short) 0);
        originLeaderEpoch = change.spareId().leaderEpoch();
        timeoutMs = change.timeoutMs();
        number = 1;
        initRequestId = change.requestId();
        updateTimeMs = update.timeMs();
    }

    StoredProducer(TransactionUpdate update, ProducerSnapshot snapshot) {
        transactionalId = update.transactionalId();
        current = new ProducerEpoch(update.producerId(), snapshot.epoch());
        originLeaderEpoch = snapshot.originLeaderEpoch();
        timeoutMs = snapshot.timeoutMs();
        number = update.number();
        initRequestId = snapshot.initRequestId();
        updateTimeMs = update.timeMs();
        startWallClockMs = snapshot.startWallClockMs();
        participants.addAll(snapshot.participants());
        snapshot.decisions().forEach(this::addDecision);
        lastDecision = snapshot.lastDecision();
        previousEpoch = snapshot.previousEpoch();
    }

    /**
     * Returns the state that the writer of {@code update} had, with what {@code stored} can add to it. That is
     * {@code stored} itself unless one of the two replicas has skipped changes.
     */
    static @Nullable StoredProducer adoptBase(
            @Nullable StoredProducer stored, TransactionUpdate update, BaseState base) {
        if (update.number() == TransactionUpdate.NO_NUMBER) {
            return null;
        }
        ProducerEpoch epoch = new ProducerEpoch(update.producerId(), base.epoch());
        StoredProducer result = stored;
        if (result == null || result.number != update.number() || !result.current.equals(epoch)) {
            // The outcome of a transaction that was ongoing before the skipped range is unknown, and so is the last
            // one.
            result = new StoredProducer(
                    update,
                    new ProducerSnapshot(
                            base.epoch(),
                            base.originLeaderEpoch(),
                            base.timeoutMs(),
                            /* initRequestId= */ 0,
                            /* startWallClockMs= */ -1,
                            List.of(),
                            stored == null ? List.of() : stored.decisions,
                            base.hasEndedInEpoch() ? new LastDecision(epoch, Outcome.FORCED_ABORT) : null,
                            null));
        }
        result.participants.addAll(base.participants());
        // A participant may have forgotten the number of a delivered decision, and would end a later transaction with
        // it.
        if (result.decisions.removeIf(decision ->
                decision.number() < base.firstUndeliveredNumber() || decision.number() >= update.number())) {
            result.removeDeliveries(Map.of());
        }
        return result;
    }

    public static long estimateNewProducer(String transactionalId) {
        return PRODUCER_BYTES + HeapEstimates.estimateText(transactionalId);
    }

    public String getTransactionalId() {
        return transactionalId;
    }

    public ProducerEpoch getCurrentEpoch() {
        return current;
    }

    /** The epoch whose producer may continue with the current one, because nobody has used or taken over that. */
    public @Nullable ProducerEpoch getPreviousEpoch() {
        return previousEpoch;
    }

    /** The leader epoch in which the producer ID was assigned. */
    public int getOriginLeaderEpoch() {
        return originLeaderEpoch;
    }

    public int getTimeoutMs() {
        return timeoutMs;
    }

    /** The number of the ongoing or next transaction. Each decision and each change of the epoch raises it. */
    public long getNumber() {
        return number;
    }

    public long getInitRequestId() {
        return initRequestId;
    }

    /** The cluster time of the ongoing transaction's start, or else of the last decision or initialization. */
    public long getUpdateTimeMs() {
        return updateTimeMs;
    }

    public long getStartWallClockMs() {
        return startWallClockMs;
    }

    public boolean isOngoing() {
        return !participants.isEmpty();
    }

    /** Returns whether the coordinator has nothing to do for this ID. */
    public boolean isIdle() {
        return participants.isEmpty() && decisions.isEmpty();
    }

    /** Those of the ongoing transaction. */
    public SortedSet<PartitionId> getParticipants() {
        return Collections.unmodifiableSortedSet(participants);
    }

    /** The undelivered ones, in number order. */
    public List<Decision> getDecisions() {
        return Collections.unmodifiableList(decisions);
    }

    /** Returns null if no transaction has ended since the last initialization. */
    public @Nullable LastDecision getLastDecision() {
        return lastDecision;
    }

    /** If so, the epoch alone does not identify a transaction. */
    public boolean hasEndedInEpoch() {
        return lastDecision != null && lastDecision.producer().equals(current);
    }

    long getHeapBytes() {
        return estimateNewProducer(transactionalId)
                + (long) PARTICIPANT_BYTES * (participants.size() + undeliveredCount);
    }

    /** Returns the current ID, and the replaced ones that have undelivered decisions. */
    Set<Long> getProducerIds() {
        if (decisions.isEmpty() || decisions.getFirst().producer().producerId() == current.producerId()) {
            return Set.of(current.producerId());
        }
        Set<Long> producerIds = new HashSet<>(Set.of(current.producerId()));
        decisions.forEach(decision -> producerIds.add(decision.producer().producerId()));
        return producerIds;
    }

    void initializeProducer(ProducerInitialized change, long timeMs) {
        ProducerEpoch requestEpoch = current;
        if (isOngoing()) {
            decideTransaction(Outcome.FORCED_ABORT, change.spareId(), timeMs);
        }
        raiseEpoch(change.spareId());
        number++;
        timeoutMs = change.timeoutMs();
        initRequestId = change.requestId();
        updateTimeMs = timeMs;
        startWallClockMs = -1;
        lastDecision = null;
        previousEpoch = change.isSameInstance() ? requestEpoch : null;
    }

    void addParticipants(ParticipantsAdded change, long timeMs) {
        if (!isOngoing()) {
            updateTimeMs = timeMs;
            startWallClockMs = change.wallClockMs();
            previousEpoch = null;
        }
        participants.addAll(change.participants());
    }

    /** Raises the epoch unless {@code spareId} is null. */
    void decideTransaction(Outcome outcome, @Nullable AllocatedId spareId, long timeMs) {
        short resultEpoch = (short) (spareId == null ? current.epoch() : current.epoch() + 1);
        if (isOngoing()) {
            addDecision(new Decision(
                    current,
                    resultEpoch,
                    number,
                    outcome == Outcome.COMMIT,
                    !hasEndedInEpoch(),
                    List.copyOf(participants)));
            participants.clear();
        }
        lastDecision = new LastDecision(current, outcome);
        number++;
        updateTimeMs = timeMs;
        if (spareId != null) {
            previousEpoch = current;
            raiseEpoch(spareId);
        }
    }

    void retireProducerId(AllocatedId spareId, long timeMs) {
        decideTransaction(Outcome.FORCED_ABORT, spareId, timeMs);
        replaceProducerId(spareId);
        lastDecision = null;
        previousEpoch = null;
    }

    void removeDeliveries(Map<PartitionId, Long> deliveredNumbers) {
        List<Decision> previous = List.copyOf(decisions);
        decisions.clear();
        undeliveredCount = 0;
        for (Decision decision : previous) {
            List<PartitionId> remaining = decision.participants().stream()
                    .filter(participant -> deliveredNumbers.getOrDefault(participant, 0L) < decision.number())
                    .toList();
            if (!remaining.isEmpty()) {
                addDecision(new Decision(
                        decision.producer(),
                        decision.resultEpoch(),
                        decision.number(),
                        decision.isCommit(),
                        decision.isFirstInEpoch(),
                        remaining));
            }
        }
    }

    void restartExpiration(long timeMs) {
        updateTimeMs = timeMs;
    }

    BaseState exportBase(long offset, boolean endsTransaction) {
        return new BaseState(
                offset,
                current.epoch(),
                originLeaderEpoch,
                timeoutMs,
                hasEndedInEpoch(),
                decisions.isEmpty() ? number : decisions.getFirst().number(),
                endsTransaction && participants.size() <= MAX_BASE_PARTICIPANT_COUNT
                        ? List.copyOf(participants)
                        : List.of());
    }

    TransactionUpdate exportUpdate() {
        return new TransactionUpdate(
                transactionalId,
                current.producerId(),
                number,
                updateTimeMs,
                new ProducerSnapshot(
                        current.epoch(),
                        originLeaderEpoch,
                        timeoutMs,
                        initRequestId,
                        startWallClockMs,
                        List.copyOf(participants),
                        List.copyOf(decisions),
                        lastDecision,
                        previousEpoch),
                /* base= */ null);
    }

    private void addDecision(Decision decision) {
        decisions.add(decision);
        undeliveredCount += decision.participants().size();
    }

    private void raiseEpoch(AllocatedId spareId) {
        if (current.epoch() < MAX_EPOCH) {
            current = new ProducerEpoch(current.producerId(), (short) (current.epoch() + 1));
        } else {
            replaceProducerId(spareId);
        }
    }

    private void replaceProducerId(AllocatedId spareId) {
        current = new ProducerEpoch(spareId.producerId(), (short) 1);
        originLeaderEpoch = spareId.leaderEpoch();
    }
}
