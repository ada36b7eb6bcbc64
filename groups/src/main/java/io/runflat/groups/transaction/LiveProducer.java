package io.runflat.groups.transaction;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.log.TransactionChange;
import io.runflat.groups.log.TransactionChange.Outcome;
import io.runflat.groups.log.TransactionChange.ParticipantsAdded;
import io.runflat.groups.log.TransactionChange.ProducerRetired;
import io.runflat.groups.log.TransactionChange.TransactionDecided;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the requests, the timeout and the deliveries of one transactional ID. It exists while there are any, and for at
 * most one leader epoch. Owned by the shard's event loop.
 */
final class LiveProducer {
    private static final Logger LOG = LoggerFactory.getLogger(LiveProducer.class);
    static final long RETRY_DELAY_MS = 20;

    private final TransactionContext context;
    private final String transactionalId;
    private final int retirementEpoch;
    private final Runnable onIdle;
    private final ProducerActivity activity;
    private final Set<Request<?>> requests = new LinkedHashSet<>();
    private @Nullable ScheduledTask timeoutTask;
    private long timeoutNumber;
    private boolean isTimedOut;
    private boolean isAborting;
    private boolean isEvaluationScheduled;
    private boolean isClosed;

    /** @param retirementEpoch a producer ID from before this leader epoch may have lost updates */
    LiveProducer(
            TransactionContext context,
            TransactionStarts starts,
            String transactionalId,
            int retirementEpoch,
            Runnable onIdle) {
        this.context = context;
        this.transactionalId = transactionalId;
        this.retirementEpoch = retirementEpoch;
        this.onIdle = onIdle;
        this.activity = new ProducerActivity(
                context, starts, new DecisionDelivery(context, transactionalId, this::scheduleEvaluation));
    }

    DecisionDelivery getDelivery() {
        return activity.delivery;
    }

    boolean hasRequests() {
        return !requests.isEmpty();
    }

    /** {@code callback} never runs inline, and not after the result is cancelled. */
    <T> ScheduledTask submitOperation(Operation<T> operation, long timeoutMs, Consumer<T> callback) {
        Request<T> request = new Request<>(operation, timeoutMs, callback);
        requests.add(request);
        scheduleEvaluation();
        return () -> {
            if (request.removeRequest()) {
                scheduleEvaluation();
            }
        };
    }

    /** The requests that arrive in one cycle of the loop are evaluated together. */
    void scheduleEvaluation() {
        if (!isEvaluationScheduled) {
            isEvaluationScheduled = true;
            context.getLoop().execute(this::evaluateState);
        }
    }

    void close() {
        isClosed = true;
        activity.delivery.close();
        cancelTimeout();
        List.copyOf(requests).forEach(request -> request.failRequest(CoordinatorError.NOT_COORDINATOR));
    }

    private void evaluateState() {
        // The replay can apply updates of this ID, or end the leadership.
        CoordinatorError error =
                isClosed ? CoordinatorError.NOT_COORDINATOR : context.runtime().checkCoordinator();
        if (isClosed) {
            return;
        }
        if (error != CoordinatorError.NONE) {
            context.getLoop().scheduleMs(1, this::evaluateState);
            return;
        }
        isEvaluationScheduled = false;
        StoredProducer stored = context.getStore().getTransactions().findProducer(transactionalId);
        if (stored != null) {
            activity.delivery.queueDecisions(stored.getDecisions());
            if (stored.getOriginLeaderEpoch() < retirementEpoch) {
                retireProducer(stored);
                return;
            }
            checkTimeout(stored);
        }
        evaluateRequests(stored);
        if (requests.isEmpty() && (stored == null || stored.isIdle())) {
            close();
            onIdle.run();
        }
    }

    private void evaluateRequests(@Nullable StoredProducer stored) {
        List<Request<?>> addingRequests = new ArrayList<>();
        Set<PartitionId> additions = new LinkedHashSet<>();
        for (Request<?> request : List.copyOf(requests)) {
            List<PartitionId> participants = request.isBusy ? List.of() : request.evaluateRequest(stored);
            if (!participants.isEmpty()) {
                addingRequests.add(request);
                additions.addAll(participants);
            }
        }
        if (!additions.isEmpty()) {
            long wallClockMs = context.getLoop().getClock().getWallClockMs();
            context.writeChange(
                    transactionalId,
                    stored,
                    new ParticipantsAdded(List.copyOf(additions), wallClockMs),
                    error -> addingRequests.forEach(request -> request.resumeRequest(error)));
        }
    }

    private void checkTimeout(StoredProducer stored) {
        if (!stored.isOngoing() || timeoutNumber != stored.getNumber()) {
            cancelTimeout();
        }
        if (stored.isOngoing() && timeoutTask == null) {
            timeoutNumber = stored.getNumber();
            timeoutTask = context.getLoop().scheduleNanos(Math.max(0, activity.getRemainingNanos(stored)), () -> {
                CodeProbes.recordHit("groups.transaction_timed_out");
                LOG.info(
                        "Aborting the transaction of transactional ID {} after transaction.timeout.ms={}",
                        transactionalId,
                        stored.getTimeoutMs());
                isTimedOut = true;
                scheduleEvaluation();
            });
        }
        if (isTimedOut && !isAborting) {
            writeAbort(stored, new TransactionDecided(Outcome.FORCED_ABORT, context.allocateProducerId()));
        }
    }

    private void cancelTimeout() {
        if (timeoutTask != null) {
            timeoutTask.cancel();
        }
        timeoutTask = null;
        isTimedOut = false;
    }

    private void retireProducer(StoredProducer stored) {
        if (!isAborting) {
            CodeProbes.recordHit("groups.transaction_producer_retired");
            writeAbort(stored, new ProducerRetired(context.allocateProducerId()));
        }
    }

    private void writeAbort(StoredProducer stored, TransactionChange change) {
        isAborting = true;
        context.writeChange(
                transactionalId,
                stored,
                change,
                error -> context.getLoop().scheduleMs(error == CoordinatorError.NONE ? 0 : RETRY_DELAY_MS, () -> {
                    isAborting = false;
                    scheduleEvaluation();
                }));
    }

    private final class Request<T> {
        private final Operation<T> operation;
        private final Consumer<T> callback;
        private final ScheduledTask timeout;

        /** Waits for a write or a confirmation. */
        private boolean isBusy;

        /** This replica has led after the arrival, and the store has all writes from before it. */
        private boolean isConfirmed;

        Request(Operation<T> operation, long timeoutMs, Consumer<T> callback) {
            this.operation = operation;
            this.callback = callback;
            this.timeout = context.getLoop()
                    .scheduleMs(
                            timeoutMs,
                            () -> failRequest(
                                    isBusy
                                            ? CoordinatorError.COORDINATOR_NOT_AVAILABLE
                                            : CoordinatorError.CONCURRENT_TRANSACTIONS));
        }

        /** Returns the participants that the caller must add before it resumes this request. */
        List<PartitionId> evaluateRequest(@Nullable StoredProducer stored) {
            switch (operation.evaluateRequest(stored, activity)) {
                case Operation.RespondUnconfirmed<T>(T result) -> completeRequest(result);
                case Operation.Respond<T>(T result) when isConfirmed -> completeRequest(result);
                case Operation.Respond<T> _ -> {
                    isBusy = true;
                    // A later task, since the read replays the log.
                    context.getLoop()
                            .execute(() -> context.runtime()
                                    .readStore(_ -> resumeRequest(CoordinatorError.NONE), this::resumeRequest));
                }
                case Operation.Write<T>(TransactionChange change) -> {
                    isBusy = true;
                    context.writeChange(transactionalId, stored, change, this::resumeRequest);
                }
                case Operation.Add<T>(List<PartitionId> participants) -> {
                    isBusy = true;
                    return participants;
                }
                case Operation.AwaitDelivery<T> _ -> {}
            }
            return List.of();
        }

        void resumeRequest(CoordinatorError error) {
            if (error == CoordinatorError.NONE) {
                isBusy = false;
                isConfirmed = true;
                scheduleEvaluation();
            } else {
                failRequest(error == CoordinatorError.MESSAGE_TOO_LARGE ? CoordinatorError.POLICY_VIOLATION : error);
            }
        }

        void failRequest(CoordinatorError error) {
            completeRequest(operation.createFailure(error));
            scheduleEvaluation();
        }

        private void completeRequest(T result) {
            if (removeRequest()) {
                callback.accept(result);
            }
        }

        /** Returns false if the request has already ended. */
        boolean removeRequest() {
            timeout.cancel();
            return requests.remove(this);
        }
    }
}
