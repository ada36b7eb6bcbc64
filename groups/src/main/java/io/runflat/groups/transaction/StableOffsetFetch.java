package io.runflat.groups.transaction;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.PendingOffsetStore.Transaction;
import io.runflat.groups.model.GroupOffsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds a fetch of offsets until the transactions that are pending at its arrival have ended. Later ones do not count,
 * or a busy producer would starve it. Owned by the shard's event loop.
 */
public final class StableOffsetFetch {
    private static final long MAX_WAIT_MS = 500;
    private static final long POLL_INTERVAL_MS = 2;

    private final TransactionContext context;
    private final String groupId;
    private final Map<PartitionId, List<Transaction>> pending;
    private final Consumer<GroupOffsets> callback;
    private final long deadlineMs;

    private StableOffsetFetch(TransactionContext context, String groupId, Consumer<GroupOffsets> callback) {
        this.context = context;
        this.groupId = groupId;
        this.pending = context.getStore().getPendingOffsets().findTransactions(groupId);
        this.callback = callback;
        this.deadlineMs = context.getLoop().getClock().getMonotonicMs() + MAX_WAIT_MS;
    }

    /** Requires a store that reflects every write from before the request. */
    public static void fetchOffsets(
            TransactionContext context,
            String groupId,
            Predicate<PartitionId> isRequested,
            Consumer<GroupOffsets> callback) {
        StableOffsetFetch fetch = new StableOffsetFetch(context, groupId, callback);
        fetch.pending.keySet().removeIf(isRequested.negate());
        fetch.respondOrWait();
    }

    private void respondOrWait() {
        if (pending.isEmpty() || context.getLoop().getClock().getMonotonicMs() >= deadlineMs) {
            callback.accept(context.getStore().getOffsets(groupId).markUnstable(Set.copyOf(pending.keySet())));
        } else {
            context.getLoop().scheduleMs(POLL_INTERVAL_MS, this::pollStore);
        }
    }

    private void pollStore() {
        CoordinatorError error = context.runtime().checkCoordinator();
        if (error != CoordinatorError.NONE) {
            callback.accept(GroupOffsets.createFailure(error));
            return;
        }
        Set<Transaction> open = context.getStore().getPendingOffsets().getTransactions();
        pending.values().removeIf(transactions -> transactions.stream().noneMatch(open::contains));
        respondOrWait();
    }
}
