package io.runflat.groups.transaction;

import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.TransactionalCommitRequest;
import io.runflat.replication.transaction.TransactionRequest.RegisterParticipant;
import io.runflat.replication.transaction.TransactionResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One TxnOffsetCommit. Its offsets are written once the group's registration is committed. Owned by the event loop of
 * the group's shard.
 */
public final class TransactionalCommit {
    /** Validates the member and writes the pending offsets. */
    public interface OffsetWriter {
        void writeOffsets(long number, Consumer<ItemErrors<PartitionId>> callback);
    }

    private final OffsetWriter writer;
    private final Consumer<ItemErrors<PartitionId>> callback;
    private final List<ScheduledTask> tasks = new ArrayList<>();
    private boolean isComplete;

    private TransactionalCommit(OffsetWriter writer, Consumer<ItemErrors<PartitionId>> callback) {
        this.writer = writer;
        this.callback = callback;
    }

    /** @param coordinatorId the partition of the transactional ID */
    public static void startCommit(
            TransactionContext context,
            PartitionId coordinatorId,
            TransactionalCommitRequest request,
            OffsetWriter writer,
            Consumer<ItemErrors<PartitionId>> callback) {
        TransactionalCommit commit = new TransactionalCommit(writer, callback);
        RegisterParticipant registration = new RegisterParticipant(
                request.transactionalId(),
                request.producer().producerId(),
                request.producer().epoch(),
                context.partition().getId(),
                request.canAdd());
        commit.tasks.add(context.repeatRequest(coordinatorId, registration, commit::handleResponse));
        commit.tasks.add(context.getLoop()
                .scheduleMs(
                        context.config().commitTimeoutMs(),
                        () -> commit.failCommit(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS)));
    }

    private void handleResponse(TransactionResponse response) {
        switch (response.status()) {
            case REGISTERED -> writer.writeOffsets(response.number(), this::completeCommit);
            case FENCED -> failCommit(CoordinatorError.PRODUCER_FENCED);
            case UNKNOWN_PRODUCER -> failCommit(CoordinatorError.INVALID_PRODUCER_ID_MAPPING);
            default -> failCommit(CoordinatorError.TRANSACTION_ABORTABLE);
        }
    }

    private void failCommit(CoordinatorError error) {
        completeCommit(ItemErrors.createUniform(error));
    }

    private void completeCommit(ItemErrors<PartitionId> result) {
        if (!isComplete) {
            isComplete = true;
            tasks.forEach(ScheduledTask::cancel);
            callback.accept(result);
        }
    }
}
