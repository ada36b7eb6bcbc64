package io.runflat.groups;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.control.log.AdminChange;
import io.runflat.control.ordering.ChangeHistory;
import io.runflat.control.ordering.ChangeHistory.Decision;
import io.runflat.control.ordering.ResourceAccess;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.coordinator.Entry.Change;
import io.runflat.coordinator.LogReplayer;
import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.log.LogEntry;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.TransactionalCommitRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a change of offsets or of a member that its client has abandoned from overwriting a later one, by the rule of
 * {@link ChangeHistory}. Owned by the shard's event loop.
 */
final class LateCommitFilter implements LogReplayer.Listener<GroupChange> {
    private static final int NO_LEADER_EPOCH = -1;

    /** For deleted and new offsets. */
    private static final int MIN_HISTORY_CAPACITY = 4_096;

    /** Below the estimated heap of a stored offset, so that the history has capacity for all of them. */
    private static final int STORE_BYTES_PER_RESOURCE = 192;

    /** For members that the store lacks. */
    private static final int MIN_MEMBER_HISTORY_CAPACITY = 1_024;

    /** What a write requires of its client's connection. */
    enum ConnectionRule {
        /** For a plain commit or a leave: a consumer may exit without waiting for its last request. */
        NONE,
        OPEN,

        /**
         * It is open, and no other connection has overtaken it. Otherwise it is closed, and a live client repeats the
         * write. Without KIP-890, nothing else keeps a delayed offset out of the producer's next transaction.
         */
        CURRENT
    }

    /** @param producerResourceId null except for the offsets of a producer without KIP-890 */
    record Write(
            String groupId,
            ResourceAccess access,
            RequestOrigin origin,
            int generation,
            ConnectionRule rule,
            boolean changesMembers,
            @Nullable Long producerResourceId) {
        static Write createCommit(CommitRequest request, RequestOrigin origin) {
            ResourceAccess access = OffsetResources.createCommit(
                    request.groupId(), request.offsets().keySet());
            return new Write(request.groupId(), access, origin, request.generation(), ConnectionRule.NONE, false, null);
        }

        static Write createTransactionalCommit(TransactionalCommitRequest request, RequestOrigin origin) {
            CommitRequest commit = request.commit();
            return new Write(
                    commit.groupId(),
                    OffsetResources.createCommit(
                            commit.groupId(), commit.offsets().keySet()),
                    origin,
                    commit.generation(),
                    !request.canAdd() && request.isRepeatable() ? ConnectionRule.CURRENT : ConnectionRule.OPEN,
                    false,
                    request.canAdd() ? null : Long.valueOf(OffsetResources.getProducerResourceId(request.producer())));
        }

        static Write createDeletion(String groupId, ResourceAccess access, RequestOrigin origin) {
            return new Write(groupId, access, origin, /* generation= */ -1, ConnectionRule.OPEN, false, null);
        }

        static Write createMemberChange(
                String groupId, ResourceAccess access, RequestOrigin origin, boolean requiresOpenConnection) {
            ConnectionRule rule = requiresOpenConnection ? ConnectionRule.OPEN : ConnectionRule.NONE;
            return new Write(groupId, access, origin, /* generation= */ -1, rule, true, null);
        }
    }

    private static final class QueuedWrite {
        final Write write;
        final Runnable onAdmitted;
        final Consumer<CoordinatorError> onRejected;
        CoordinatorError rejection = CoordinatorError.COORDINATOR_NOT_AVAILABLE;
        boolean isHeld;
        long holdStartNanos;

        QueuedWrite(Write write, Runnable onAdmitted, Consumer<CoordinatorError> onRejected) {
            this.write = write;
            this.onAdmitted = onAdmitted;
            this.onRejected = onRejected;
        }
    }

    private final EventLoop loop;
    private final LogReplayer<GroupChange, GroupStore> replayer;
    private final Supplier<CoordinatorError> checkCoordinator;
    private final long maxHoldNanos;
    private final ChangeHistory history = new ChangeHistory();

    /** Separate, so that heartbeats evict no offset. */
    private final ChangeHistory memberHistory = new ChangeHistory();

    /** The last offsets of each producer without KIP-890. Separate, so that plain commits evict none. */
    private final ChangeHistory producerHistory = new ChangeHistory();

    /** By connection ID: a held write, and the writes behind it. */
    private final Map<Long, Queue<QueuedWrite>> queues = new HashMap<>();

    /** By checked resource: the held writes. Newer writes wait for them, or a busy connection would starve them. */
    private final Map<Long, List<QueuedWrite>> heldWrites = new HashMap<>();

    private @Nullable Write runningWrite;
    private int lastWriteEpoch = NO_LEADER_EPOCH;

    /**
     * @param checkCoordinator replays the log, and returns {@link CoordinatorError#NONE} if this replica can then write
     */
    LateCommitFilter(
            EventLoop loop,
            LogReplayer<GroupChange, GroupStore> replayer,
            Supplier<CoordinatorError> checkCoordinator,
            int maxHoldMs) {
        this.loop = loop;
        this.replayer = replayer;
        this.checkCoordinator = checkCoordinator;
        this.maxHoldNanos = TimeUnit.MILLISECONDS.toNanos(maxHoldMs);
    }

    /** Runs exactly one of the two actions. {@code onAdmitted} must append its change inline. */
    void submitWrite(Write write, Runnable onAdmitted, Consumer<CoordinatorError> onRejected) {
        long connectionId = write.origin().connectionId();
        Queue<QueuedWrite> queue = queues.computeIfAbsent(connectionId, _ -> new ArrayDeque<>());
        queue.add(new QueuedWrite(write, onAdmitted, onRejected));
        if (queue.size() == 1) {
            drainQueue(connectionId, queue);
        }
    }

    /** Call for each change that this replica appends. A write that the group rejects appends none. */
    void recordAppend(Change<GroupChange> change) {
        lastWriteEpoch = change.leaderEpoch();
        if (change.change() instanceof Membership membership) {
            StoredGroup stored = replayer.getStore().findGroup(membership.groupId());
            if (stored == null || stored.getMembership().generation() != membership.generation()) {
                history.recordChange(
                        List.of(OffsetResources.getGenerationId(membership.groupId())),
                        AdminChange.UNKNOWN_CONNECTION_ID,
                        getNowNanos(),
                        getHistoryCapacity());
            }
        } else if (change.change() instanceof LogEntry.ConsumerUpdate update) {
            recordEpochStarts(update);
        } else if (runningWrite != null) {
            RequestOrigin origin = runningWrite.origin();
            history.recordChange(
                    runningWrite.access().changedIds(),
                    origin.connectionId(),
                    origin.arrival().latestNanos(),
                    getHistoryCapacity());
            if (runningWrite.producerResourceId() != null) {
                producerHistory.recordChange(
                        List.of(runningWrite.producerResourceId()),
                        origin.connectionId(),
                        origin.arrival().latestNanos(),
                        getHistoryCapacity());
            }
        }
    }

    /** Only the appending coordinator keeps the resources of a change. */
    @Override
    public void onChangeApplied(Change<GroupChange> change) {
        boolean changesOffsets = switch (change.change()) {
            case LogEntry.OffsetCommit _,
                    LogEntry.PendingOffsets _,
                    LogEntry.OffsetDeletion _,
                    LogEntry.GroupDeletion _ -> true;
            default -> false;
        };
        if (changesOffsets && change.leaderEpoch() != lastWriteEpoch) {
            history.recordChangeOfAllResources(AdminChange.UNKNOWN_CONNECTION_ID, getNowNanos());
        }
        boolean changesMembers = switch (change.change()) {
            case Membership _, LogEntry.StaticMemberBinding _, LogEntry.ConsumerUpdate _ -> true;
            default -> false;
        };
        if (changesMembers && change.leaderEpoch() != lastWriteEpoch) {
            memberHistory.recordChangeOfAllResources(AdminChange.UNKNOWN_CONNECTION_ID, getNowNanos());
        }
    }

    @Override
    public void onSnapshotLoaded() {
        memberHistory.recordChangeOfAllResources(AdminChange.UNKNOWN_CONNECTION_ID, getNowNanos());
        history.recordChangeOfAllResources(AdminChange.UNKNOWN_CONNECTION_ID, getNowNanos());
    }

    /** No member knows an epoch that the store lacks. */
    private void recordEpochStarts(LogEntry.ConsumerUpdate update) {
        StoredGroup stored = replayer.getStore().findGroup(update.groupId());
        int storedEpoch = stored == null ? 0 : stored.getMembership().generation();
        List<Long> resourceIds = update.subscribers().stream()
                .flatMap(subscribers -> subscribers.members().stream())
                .filter(member -> member.epoch() > storedEpoch)
                .map(member -> OffsetResources.getMemberEpochId(update.groupId(), member.epoch()))
                .toList();
        history.recordChange(resourceIds, AdminChange.UNKNOWN_CONNECTION_ID, getNowNanos(), getHistoryCapacity());
    }

    private void drainQueue(long connectionId, Queue<QueuedWrite> queue) {
        while (!queue.isEmpty()) {
            QueuedWrite queued = queue.element();
            CoordinatorError error = checkCoordinator.get();
            Decision decision = error == CoordinatorError.NONE ? decideWrite(queued) : Decision.REJECT;
            if (decision == Decision.AWAIT_CONFIRMATION) {
                holdWrite(queued, () -> drainQueue(connectionId, queue));
                return;
            }
            releaseWrite(queued);
            if (decision == Decision.APPLY) {
                applyWrite(queued);
            } else {
                queued.onRejected.accept(error == CoordinatorError.NONE ? queued.rejection : error);
            }
            queue.remove();
        }
        queues.remove(connectionId);
    }

    /** A member's change counts at once, because the live group is ahead of the log. */
    private void applyWrite(QueuedWrite queued) {
        Write write = queued.write;
        if (write.changesMembers()) {
            memberHistory.recordChange(
                    write.access().changedIds(),
                    write.origin().connectionId(),
                    write.origin().arrival().latestNanos(),
                    MIN_MEMBER_HISTORY_CAPACITY + 2 * replayer.getStore().getHeapBytes() / HeapEstimates.MEMBER_BYTES);
        } else {
            runningWrite = write;
        }
        queued.onAdmitted.run();
        runningWrite = null;
    }

    private Decision decideWrite(QueuedWrite queued) {
        Write write = queued.write;
        RequestOrigin origin = write.origin();
        long nowNanos = getNowNanos();
        if (write.rule() != ConnectionRule.NONE && !origin.isConnected().getAsBoolean()) {
            return Decision.REJECT;
        }
        if (write.generation() >= 0) {
            // A member cannot commit in a generation before its start, on whichever connection it has joined.
            origin = origin.raiseMinSendTime(
                            history.getChangeTimeNanos(OffsetResources.getGenerationId(write.groupId())))
                    .raiseMinSendTime(history.getChangeTimeNanos(
                            OffsetResources.getMemberEpochId(write.groupId(), write.generation())));
        }
        if (write.changesMembers() && write.access().checkedIds().size() == 1) {
            // TCP orders this request after the connection's previous one, which has passed all earlier changes.
            origin = origin.raiseMinSendTime(memberHistory.getOwnChangeTimeNanos(
                    write.access().checkedIds().iterator().next(), origin.connectionId()));
        }
        if (isOvertakenByItsProducer(write)
                || (write.rule() == ConnectionRule.CURRENT
                        && history.mayBeOvertaken(origin, write.access().checkedIds()))) {
            CodeProbes.recordHit("groups.transaction_ambiguous_offsets_rejected");
            queued.rejection = CoordinatorError.NETWORK_EXCEPTION;
            return Decision.REJECT;
        }
        Decision decision = (write.changesMembers() ? memberHistory : history)
                .decideRequest(origin, write.access().checkedIds(), nowNanos);
        if (decision == Decision.AWAIT_CONFIRMATION
                && queued.isHeld
                && nowNanos - queued.holdStartNanos > maxHoldNanos) {
            return Decision.REJECT;
        }
        return decision == Decision.APPLY && overtakesHeldWrite(write) ? Decision.AWAIT_CONFIRMATION : decision;
    }

    /** A producer that has used another connection since repeats its requests, whichever software it is. */
    private boolean isOvertakenByItsProducer(Write write) {
        Long resourceId = write.producerResourceId();
        if (resourceId == null) {
            return false;
        }
        long changeNanos = producerHistory.getChangeTimeNanos(resourceId);
        return changeNanos > write.origin().getIdleStartNanos()
                && changeNanos
                        != producerHistory.getOwnChangeTimeNanos(
                                resourceId, write.origin().connectionId());
    }

    private boolean overtakesHeldWrite(Write write) {
        long arrivalNanos = write.origin().arrival().latestNanos();
        return !heldWrites.isEmpty()
                && write.access().changedIds().stream()
                        .flatMap(id -> heldWrites.getOrDefault(id, List.of()).stream())
                        .anyMatch(held -> held.write.origin().arrival().latestNanos() < arrivalNanos);
    }

    private void holdWrite(QueuedWrite queued, Runnable retry) {
        if (!queued.isHeld) {
            queued.isHeld = true;
            queued.holdStartNanos = getNowNanos();
            for (Long id : queued.write.access().checkedIds()) {
                heldWrites.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(queued);
            }
        }
        loop.scheduleMs(RequestOrigin.CONFIRMATION_POLL_MS, retry);
    }

    private void releaseWrite(QueuedWrite queued) {
        if (queued.isHeld) {
            for (Long id : queued.write.access().checkedIds()) {
                heldWrites.computeIfPresent(id, (_, writes) -> {
                    writes.remove(queued);
                    return writes.isEmpty() ? null : writes;
                });
            }
        }
    }

    private long getHistoryCapacity() {
        return MIN_HISTORY_CAPACITY + replayer.getStore().getHeapBytes() / STORE_BYTES_PER_RESOURCE;
    }

    private long getNowNanos() {
        return loop.getClock().getMonotonicNanos();
    }
}
