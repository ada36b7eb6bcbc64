package io.runflat.replication.transaction;

import io.runflat.common.CodeProbes;
import io.runflat.common.ControlBatches;
import io.runflat.common.PartitionId;
import io.runflat.replication.PartitionError;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.replication.transaction.TransactionRequest.RegisterParticipant;
import io.runflat.replication.transaction.TransactionResponse.Status;
import io.runflat.storage.TransactionalProducer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Requests and caches the {@link Registration}s of one partition in one leader epoch. */
public final class Registrations {
    private final ReplicaState replica;
    private final Leader leader;
    private final TransactionChannel channel;
    private final Runnable resumeBatches;
    private final LongConsumer rejectionListener;
    private final Ticker.Task timeoutTask;

    /** Each producer's last registration that was granted. */
    private final Map<Long, Registration> latestByProducerId = new HashMap<>();

    private final Map<Registration.Key, Registration> incomplete = new LinkedHashMap<>();

    /** @param rejectionListener gets the producer ID of each registration that fails after its grant */
    Registrations(
            ReplicaState replica,
            Leader leader,
            TransactionChannel channel,
            Runnable resumeBatches,
            LongConsumer rejectionListener) {
        this.replica = replica;
        this.leader = leader;
        this.channel = channel;
        this.resumeBatches = resumeBatches;
        this.rejectionListener = rejectionListener;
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

    /** The grant spares the batch the wait for the coordinator's commit, so that both commit in parallel. */
    public Registration startRegistration(Registration.Key key, long deadlineMs) {
        Registration ended = incomplete.get(key);
        if (ended != null) {
            completeRegistration(ended, PartitionError.REQUEST_TIMED_OUT);
        }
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
        if (key.client().expectsRegistration()) {
            channel.sendRequest(coordinator, createRequest(registration, /* acceptsGrant= */ true), response -> {
                if (response.status() == Status.GRANTED || response.status() == Status.REGISTERED) {
                    handleResponse(registration, response);
                }
            });
        }
        registration.request = channel.repeatRequest(
                coordinator,
                createRequest(registration, /* acceptsGrant= */ false),
                response -> handleResponse(registration, response));
        return registration;
    }

    /** Called when a transaction of {@code producerEpoch} has ended. Its batches still get their results. */
    void removeEnded(long producerId, short producerEpoch) {
        latestByProducerId.computeIfPresent(
                producerId,
                (_, registration) -> registration.key.producerEpoch() <= producerEpoch ? null : registration);
    }

    /** Removes the complete registrations that no open transaction uses. Returns whether any remains. */
    boolean removeUnused() {
        latestByProducerId.values().removeIf(registration -> {
            TransactionalProducer producer = findProducer(registration);
            return registration.isComplete() && (producer == null || !producer.isOpen());
        });
        return !latestByProducerId.isEmpty() || !incomplete.isEmpty();
    }

    void failAll(PartitionError error) {
        List.copyOf(incomplete.values()).forEach(registration -> completeRegistration(registration, error));
    }

    private RegisterParticipant createRequest(Registration registration, boolean acceptsGrant) {
        return new RegisterParticipant(
                registration.key.client().transactionalId(),
                registration.key.producerId(),
                registration.key.producerEpoch(),
                replica.getId(),
                registration.key.client().expectsRegistration(),
                acceptsGrant);
    }

    private void handleResponse(Registration registration, TransactionResponse response) {
        if (registration.isComplete()) {
            return;
        }
        boolean wasGranted = registration.isGranted();
        PartitionError error = switch (response.status()) {
            case GRANTED, REGISTERED -> PartitionError.NONE;
            case FENCED -> PartitionError.INVALID_PRODUCER_EPOCH;
            case UNKNOWN_PRODUCER -> PartitionError.INVALID_PRODUCER_ID_MAPPING;
            case NOT_IN_TRANSACTION, RETRY, PENDING, ORPHANED, APPLIED -> PartitionError.TRANSACTION_ABORTABLE;
        };
        if (error == PartitionError.NONE && !wasGranted) {
            registration.setNumber(response.number());
            latestByProducerId.put(registration.key.producerId(), registration);
        }
        if (response.status() != Status.GRANTED) {
            completeRegistration(registration, error);
        }
        if (error != PartitionError.NONE && wasGranted) {
            CodeProbes.recordHit("replication.granted_registration_rejected");
            rejectionListener.accept(registration.key.producerId());
        }
        // A replaced coordinator repeats its response, so the next request waits for a tick.
        if (!wasGranted && !hasEnded(registration)) {
            resumeBatches.run();
        }
    }

    private void completeRegistration(Registration registration, PartitionError error) {
        incomplete.remove(registration.key);
        if (error != PartitionError.NONE) {
            latestByProducerId.remove(registration.key.producerId(), registration);
        }
        registration.completeWith(error);
    }

    private boolean failExpired() {
        long nowMs = replica.getShard().getTimeMs();
        boolean mayBeReplaced = !leader.isConfirmed();
        for (Registration registration : List.copyOf(incomplete.values())) {
            if (registration.isComplete()) {
                continue;
            }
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
