package io.runflat.replication.admission;

import static io.runflat.replication.admission.Decision.LONG_WAIT_MS;

import io.runflat.common.CodeProbes;
import io.runflat.replication.PartitionError;
import io.runflat.replication.TransactionalClient;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.replication.transaction.Participant;
import io.runflat.replication.transaction.Registration;
import io.runflat.replication.transaction.Registrations;
import io.runflat.replication.transaction.TransactionChannel;
import io.runflat.storage.TransactionalProducer;
import org.jspecify.annotations.Nullable;

/** Admits a transactional batch only into a transaction that its coordinator will end. */
final class TransactionRules {
    private final ReplicaState replica;
    private final TransactionChannel channel;
    private final Runnable resumeLater;

    /** Null until the leader epoch has a transaction. */
    private @Nullable Participant participant;

    TransactionRules(ReplicaState replica, TransactionChannel channel, Runnable resumeLater) {
        this.replica = replica;
        this.channel = channel;
        this.resumeLater = resumeLater;
    }

    Participant getParticipant(Leader leader) {
        if (participant == null) {
            participant = new Participant(replica, leader, channel, resumeLater);
        }
        return participant;
    }

    void onElected(Leader leader) {
        if (!replica.getLog().getTransactionHistory().listOpenTransactions().isEmpty()) {
            getParticipant(leader);
        }
    }

    void onLeaderResigned() {
        Participant previous = participant;
        participant = null;
        if (previous != null) {
            previous.close();
        }
    }

    /** Returns null if the sequence rules decide. The batch then has its registration. */
    @Nullable
    Decision checkBatch(IncomingBatch batch, Leader leader) {
        TransactionalClient client = batch.transactionalClient;
        if (client == null) {
            return new Reject(PartitionError.TRANSACTIONAL_ID_MISSING);
        }
        long producerId = batch.identity.producerId();
        short epoch = batch.identity.producerEpoch();
        TransactionalProducer producer =
                replica.getLog().getTransactionHistory().findProducer(producerId);
        if (producer != null && epoch < producer.epoch()) {
            return new Reject(PartitionError.INVALID_PRODUCER_EPOCH);
        }
        Registration registration = resolveRegistration(batch, client, leader);
        if (registration.getError() != PartitionError.NONE) {
            return new Reject(registration.getError());
        }
        boolean followsOpenTransaction = producer != null && producer.isOpen() && producer.epoch() < epoch;
        boolean mayJoinOtherTransaction =
                !client.expectsRegistration() && getParticipant(leader).precedesForcedElection(producerId);
        if (registration.isCommitted() && !followsOpenTransaction && !mayJoinOtherTransaction) {
            return null;
        }
        if (registration.isCommitted() && mayJoinOtherTransaction) {
            CodeProbes.recordHit("replication.inherited_transaction_aborted");
            getParticipant(leader).requestAbort(producerId);
        }
        // The older transaction's decision usually arrives within a round trip.
        if (followsOpenTransaction && !batch.canWait(2 * Ticker.INTERVAL_MS)) {
            CodeProbes.recordHit("replication.batch_waits_for_older_transaction");
            getParticipant(leader).queryTransaction(producerId);
        }
        if (!leader.hasEnoughReplicas()) {
            return leader.isConfirmed() ? new Reject(PartitionError.NOT_ENOUGH_REPLICAS) : Reject.NOT_LEADER;
        }
        return batch.canWait(LONG_WAIT_MS) ? Wait.TRANSACTION : new Reject(PartitionError.REQUEST_TIMED_OUT);
    }

    /**
     * A failure applies only to the batch that has started the registration. A later one may belong to a transaction
     * that began after the coordinator's response.
     */
    private Registration resolveRegistration(IncomingBatch batch, TransactionalClient client, Leader leader) {
        Registration previous = batch.registration;
        if (previous != null && batch.hasStartedRegistration && previous.getError() != PartitionError.NONE) {
            return previous;
        }
        Registrations registrations = getParticipant(leader).getRegistrations();
        Registration.Key key =
                new Registration.Key(batch.identity.producerId(), batch.identity.producerEpoch(), client);
        long deadlineMs = batch.arrivalTimeMs + Math.min(batch.timeoutMs, LONG_WAIT_MS);
        Registration registration = registrations.findRegistration(key, deadlineMs);
        if (registration == null) {
            registration = registrations.startRegistration(key, deadlineMs);
            batch.hasStartedRegistration = true;
        } else {
            batch.hasStartedRegistration &= registration.equals(previous);
        }
        batch.registration = registration;
        return registration;
    }
}
