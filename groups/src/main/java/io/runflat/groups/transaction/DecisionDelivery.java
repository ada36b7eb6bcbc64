package io.runflat.groups.transaction;

import io.runflat.common.Checks;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.log.TransactionChange.Decision;
import io.runflat.groups.log.TransactionChange.DecisionsDelivered;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.replication.Confirmation;
import io.runflat.replication.transaction.TransactionRequest.ApplyDecision;
import io.runflat.replication.transaction.TransactionResponse;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends the decisions of one transactional ID to their participants: to each in number order, and each after the
 * previous acknowledgment. Owned by the shard's event loop.
 */
final class DecisionDelivery {
    /** One entry records the acknowledgments of this period. A new coordinator repeats the unrecorded decisions. */
    private static final long RECORD_DELAY_MS = 100;

    /** Keeps an entry far below the size limit. */
    private static final int MAX_RECORDED_COUNT = 10_000;

    private static final long DELETION_CHECK_INTERVAL_MS = 1_000;

    private static final class Participant {
        final Queue<Decision> decisions = new ArrayDeque<>(2);
        ScheduledTask request = () -> {};
    }

    private final TransactionContext context;
    private final String transactionalId;
    private final Runnable onDelivered;
    private final Map<PartitionId, Participant> participants = new LinkedHashMap<>();

    /** By the number of an undelivered decision, the count of participants that have not acknowledged it. */
    private final NavigableMap<Long, Integer> remainingCounts = new TreeMap<>();

    private final Map<PartitionId, Long> unrecordedNumbers = new HashMap<>();
    private long lastQueuedNumber;
    private @Nullable ScheduledTask recordTask;
    private @Nullable ScheduledTask deletionCheck;
    private boolean isClosed;

    DecisionDelivery(TransactionContext context, String transactionalId, Runnable onDelivered) {
        this.context = context;
        this.transactionalId = transactionalId;
        this.onDelivered = onDelivered;
    }

    /** Starts the delivery of the decisions that are new since the previous call. */
    void queueDecisions(List<Decision> decisions) {
        int startIndex = decisions.size();
        while (startIndex > 0 && decisions.get(startIndex - 1).number() > lastQueuedNumber) {
            startIndex--;
        }
        for (Decision decision : decisions.subList(startIndex, decisions.size())) {
            lastQueuedNumber = decision.number();
            remainingCounts.put(decision.number(), decision.participants().size());
            for (PartitionId partitionId : decision.participants()) {
                Participant participant = participants.computeIfAbsent(partitionId, _ -> new Participant());
                participant.decisions.add(decision);
                if (participant.decisions.size() == 1) {
                    sendDecision(partitionId, participant);
                }
            }
        }
        if (deletionCheck == null && !participants.isEmpty()) {
            deletionCheck = context.getLoop().schedulePeriodic(DELETION_CHECK_INTERVAL_MS, this::skipDeletedPartitions);
        }
    }

    int getUndeliveredCount() {
        return remainingCounts.size();
    }

    boolean hasUndelivered(PartitionId partitionId) {
        return participants.containsKey(partitionId);
    }

    boolean hasUndeliveredBelow(long number) {
        return remainingCounts.lowerKey(number) != null;
    }

    /** Returns the participants that lack a decision. */
    List<PartitionId> listParticipants() {
        return List.copyOf(participants.keySet());
    }

    void close() {
        isClosed = true;
        participants.values().forEach(participant -> participant.request.cancel());
        participants.clear();
        if (recordTask != null) {
            recordTask.cancel();
        }
        if (deletionCheck != null) {
            deletionCheck.cancel();
        }
    }

    private void sendDecision(PartitionId partitionId, Participant participant) {
        Decision decision = participant.decisions.element();
        participant.request = context.repeatRequest(
                partitionId,
                new ApplyDecision(
                        decision.producer().producerId(),
                        decision.producer().epoch(),
                        decision.resultEpoch(),
                        decision.number(),
                        decision.isCommit(),
                        decision.isFirstInEpoch(),
                        context.partition().getInfo().leaderEpoch()),
                response -> {
                    Checks.checkState(
                            response.status() == TransactionResponse.Status.APPLIED,
                            "Unexpected response to a decision: partitionId=%s, response=%s",
                            partitionId,
                            response);
                    completeDecision(partitionId, participant);
                    if (!participant.decisions.isEmpty()) {
                        sendDecision(partitionId, participant);
                    }
                });
    }

    private void completeDecision(PartitionId partitionId, Participant participant) {
        long number = participant.decisions.remove().number();
        if (participant.decisions.isEmpty()) {
            participants.remove(partitionId);
        }
        remainingCounts.computeIfPresent(number, (_, count) -> count == 1 ? null : count - 1);
        unrecordedNumbers.put(partitionId, number);
        scheduleRecord();
        onDelivered.run();
    }

    /** An image that a newer lease covers has every partition that was registered, unless its topic was deleted. */
    private void skipDeletedPartitions() {
        List<PartitionId> missing =
                participants.keySet().stream().filter(this::isMissing).toList();
        if (missing.isEmpty()) {
            return;
        }
        context.shard().awaitLease(context.getNowNanos(), DELETION_CHECK_INTERVAL_MS, confirmation -> {
            for (PartitionId partitionId : missing) {
                Participant participant = participants.get(partitionId);
                if (confirmation == Confirmation.CONFIRMED && participant != null && isMissing(partitionId)) {
                    CodeProbes.recordHit("groups.transaction_deleted_participant_skipped");
                    participant.request.cancel();
                    while (!participant.decisions.isEmpty()) {
                        completeDecision(partitionId, participant);
                    }
                }
            }
        });
    }

    /** After an accepted loss of metadata, a partition can return with its records while the logs are retained. */
    private boolean isMissing(PartitionId partitionId) {
        ClusterImage image = context.shard().getImage();
        return image.findPartition(partitionId) == null
                && !image.overrides().retainsUnassignedLogs(BrokerOverrides.CLUSTER_DEFAULT);
    }

    private void scheduleRecord() {
        if (recordTask == null && !isClosed) {
            recordTask = context.getLoop().scheduleMs(RECORD_DELAY_MS, this::recordDeliveries);
        }
    }

    private void recordDeliveries() {
        recordTask = null;
        if (context.runtime().checkCoordinator() != CoordinatorError.NONE || isClosed) {
            scheduleRecord();
            return;
        }
        Map<PartitionId, Long> numbers = unrecordedNumbers.entrySet().stream()
                .limit(MAX_RECORDED_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        unrecordedNumbers.keySet().removeAll(numbers.keySet());
        if (!unrecordedNumbers.isEmpty()) {
            scheduleRecord();
        }
        StoredProducer stored = context.getStore().getTransactions().findProducer(transactionalId);
        context.writeChange(transactionalId, stored, new DecisionsDelivered(numbers), error -> {
            if (error != CoordinatorError.NONE) {
                numbers.forEach((partitionId, number) -> unrecordedNumbers.merge(partitionId, number, Math::max));
                scheduleRecord();
            }
        });
    }
}
