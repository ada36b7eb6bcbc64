package io.runflat.kafka.transaction;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.kafka.protocol.ClientSoftware;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.apache.kafka.common.message.EndTxnRequestData;

/**
 * Two clients can send EndTxn for a transaction that the coordinator has not started, and {@code INVALID_TXN_STATE} is
 * fatal for both. This selects an error from which they recover. The request has changed nothing. Thread-safe.
 */
final class EmptyTransactionErrors {
    private static final int MAX_REJECTED_COUNT = 1_024;

    /** The producer epochs whose commit has got the retriable error. */
    private final SequencedSet<ProducerEpoch> rejectedEpochs = new LinkedHashSet<>();

    /** Returns the replacement of {@link CoordinatorError#INVALID_TXN_STATE}, or that error. */
    CoordinatorError selectError(EndTxnRequestData request, boolean raisesEpoch, ClientSoftware software) {
        if (software == ClientSoftware.LIBRDKAFKA && !request.committed()) {
            // Its AddPartitionsToTxn has failed, since it never aborts a transaction whose commit may be decided. It
            // completes the abort with a new epoch.
            return CoordinatorError.INVALID_PRODUCER_ID_MAPPING;
        }
        if (software == ClientSoftware.JAVA
                && raisesEpoch
                && request.committed()
                && recordRejection(new ProducerEpoch(request.producerId(), request.producerEpoch()))) {
            // Its EndTxn can overtake the batches. It sends those before the retry.
            return CoordinatorError.CONCURRENT_TRANSACTIONS;
        }
        return CoordinatorError.INVALID_TXN_STATE;
    }

    /** Returns false for the second rejection, after which the transaction is known to be empty. */
    private synchronized boolean recordRejection(ProducerEpoch producer) {
        if (rejectedEpochs.size() > MAX_REJECTED_COUNT) {
            rejectedEpochs.removeFirst();
        }
        return rejectedEpochs.add(producer);
    }
}
