package io.runflat.replication.transaction;

import io.runflat.common.CodeProbes;
import io.runflat.common.ControlBatches;
import io.runflat.common.PartitionId;
import io.runflat.replication.PartitionError;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.replication.transaction.TransactionRequest.RegisterParticipant;
import io.runflat.storage.TransactionalProducer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Requests and caches the {@link Registration}s of one partition in one leader epoch. */
public final class Registrations {
    private final ReplicaState replica;
    private final Leader leader;
    private final TransactionChannel channel;
    private final Runnable resumeBatches;
    private final Ticker.Task timeoutTask;

    /** Each producer's last registration that was committed. */
    private final Map<Long, Registration> latestByProducerId = new HashMap<>();

    private final Map<Registration.Key, Registration> incomplete = new LinkedHashMap<>();

    Registrations(ReplicaState replica, Leader leader, TransactionChannel channel, Runnable resumeBatches) {
        this.replica = replica;
        this.leader = leader;
        this.channel = channel;
        this.resumeBatches = resumeBatches;
        this.timeoutTask = replica.getShard().getTicker().createTask(this::failExpired);
    }

    /** Returns the registration that a batch can use, if there is one, and makes it complete by {@code deadlineMs}. */
    public @Nullable Registration findRegistration(Registration.Key key, long deadlineMs) {
        Registration registration = incomplete.get(key);
        if (registration == null) {
            registration = latestByProducerId.get(key.producerId());
        }
        if (registration == null || !registration.key.equals(key) || hasEnded(registration)) {
            return null;
        }
        registration.deadlineMs = Math.min(registration.deadlineMs, deadlineMs);
        return registration;
    }

    /** Requires that {@link #findRegistration} has returned null. */
    public Registration startRegistration(Registration.Key key, long deadlineMs) {
        Registration registration = new Registration(key);
        registration.deadlineMs = deadlineMs;
        incomplete.put(key, registration);
        timeoutTask.activate();
        PartitionId coordinator = channel.findCoordinator(key.producerId());
        if (coordinator == null) {
            // This broker's metadata may be outdated.
            completeRegistration(registration, PartitionError.NOT_ENOUGH_REPLICAS);
            return registration;
        }
        RegisterParticipant request = new RegisterParticipant(
                key.client().transactionalId(),
                key.producerId(),
                key.producerEpoch(),
                replica.getId(),
                key.client().expectsRegistration());
        registration.request =
                channel.repeatRequest(coordinator, request, response -> handleResponse(registration, response));
        return registration;
    }

    /** Called when a transaction of {@code producerEpoch} has ended. */
    void removeEnded(long producerId, short producerEpoch) {
        latestByProducerId.computeIfPresent(
                producerId,
                (_, registration) -> registration.key.producerEpoch() <= producerEpoch ? null : registration);
    }

    /** Removes the committed registrations that no open transaction uses. Returns whether any remains. */
    boolean removeUnused() {
        latestByProducerId.values().removeIf(registration -> {
            TransactionalProducer producer = findProducer(registration);
            return producer == null || !producer.isOpen();
        });
        return !latestByProducerId.isEmpty() || !incomplete.isEmpty();
    }

    void failAll(PartitionError error) {
        List.copyOf(incomplete.values()).forEach(registration -> completeRegistration(registration, error));
    }

    private void handleResponse(Registration registration, TransactionResponse response) {
        PartitionError error = switch (response.status()) {
            case REGISTERED -> PartitionError.NONE;
            case FENCED -> PartitionError.INVALID_PRODUCER_EPOCH;
            case UNKNOWN_PRODUCER -> PartitionError.INVALID_PRODUCER_ID_MAPPING;
            case NOT_IN_TRANSACTION, GRANTED, RETRY, PENDING, ORPHANED, APPLIED -> PartitionError.TRANSACTION_ABORTABLE;
        };
        if (error == PartitionError.NONE) {
            registration.setNumber(response.number());
            latestByProducerId.put(registration.key.producerId(), registration);
        }
        completeRegistration(registration, error);
        // A replaced coordinator repeats its response, so the next request waits for a tick.
        if (!hasEnded(registration)) {
            resumeBatches.run();
        }
    }

    private void completeRegistration(Registration registration, PartitionError error) {
        incomplete.remove(registration.key);
        registration.completeWith(error);
    }

    private boolean failExpired() {
        long nowMs = replica.getShard().getTimeMs();
        boolean mayBeReplaced = !leader.isConfirmed();
        for (Registration registration : List.copyOf(incomplete.values())) {
            if (nowMs >= registration.deadlineMs) {
                CodeProbes.recordHit("replication.registration_timed_out");
                completeRegistration(registration, PartitionError.REQUEST_TIMED_OUT);
            } else if (mayBeReplaced) {
                completeRegistration(registration, PartitionError.NOT_LEADER_OR_FOLLOWER);
            }
        }
        return !incomplete.isEmpty();
    }

    private boolean hasEnded(Registration registration) {
        TransactionalProducer producer = findProducer(registration);
        return registration.isEndedBy(producer == null ? ControlBatches.NO_NUMBER : producer.controlNumber());
    }

    private @Nullable TransactionalProducer findProducer(Registration registration) {
        return replica.getLog().getTransactionHistory().findProducer(registration.key.producerId());
    }
}
