package io.runflat.groups.consumer;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.ConsumerUpdateBuilder;
import io.runflat.groups.log.LogEntry.ConsumerUpdate;
import io.runflat.groups.log.StoredConsumers;
import io.runflat.groups.membership.GroupContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the latest state of one group's changed members, one entry at a time, until each is committed. An entry
 * replaces whole members, so a failed write needs no rollback: it is repeated, whether or not it took effect. Owned by
 * the shard's event loop.
 */
final class UpdateWriter {
    private static final long RETRY_DELAY_MS = 100;

    interface Source {
        /** Returns null for a removed member. */
        StoredConsumers.@Nullable Entry findEntry(String memberId);

        ConsumerUpdate buildUpdate(ConsumerUpdateBuilder builder);

        /** The log shows that these partitions' owner has given them up. */
        void onReleased(List<PartitionId> partitionIds);

        void onIdle();
    }

    /** The changes of one member that are not known to be committed. */
    private record PendingChange(List<PartitionId> releasedPartitions, List<Consumer<CoordinatorError>> callbacks) {
        PendingChange() {
            this(new ArrayList<>(), new ArrayList<>());
        }

        void completeCallbacks(CoordinatorError error) {
            List<Consumer<CoordinatorError>> completed = List.copyOf(callbacks);
            callbacks.clear();
            completed.forEach(callback -> callback.accept(error));
        }
    }

    private final GroupContext context;
    private final Source source;
    private final SequencedMap<String, PendingChange> unwrittenChanges = new LinkedHashMap<>();
    private final SequencedMap<String, PendingChange> writtenChanges = new LinkedHashMap<>();
    private boolean isNextUpdateAtomic;
    private boolean isBusy;
    private boolean isClosed;

    UpdateWriter(GroupContext context, Source source) {
        this.context = context;
        this.source = source;
    }

    /** Until an entry is committed, each one has all changed members, whatever their size. */
    void requireAtomicUpdate() {
        isNextUpdateAtomic = true;
    }

    boolean isIdle() {
        return !isBusy;
    }

    /** Changes are written in the order of each member's last change. */
    void recordChange(String memberId, Collection<PartitionId> releasedPartitions) {
        PendingChange change = Objects.requireNonNullElseGet(unwrittenChanges.remove(memberId), PendingChange::new);
        change.releasedPartitions().addAll(releasedPartitions);
        unwrittenChanges.put(memberId, change);
        if (!isBusy) {
            isBusy = true;
            context.loop().execute(this::writeUpdate);
        }
    }

    /** Runs {@code callback} once the member's present state is committed, inline if it is, or when a write fails. */
    void awaitCommit(String memberId, Consumer<CoordinatorError> callback) {
        PendingChange change = unwrittenChanges.getOrDefault(memberId, writtenChanges.get(memberId));
        if (change == null) {
            callback.accept(CoordinatorError.NONE);
        } else {
            change.callbacks().add(callback);
        }
    }

    void close() {
        isClosed = true;
        failCallbacks(CoordinatorError.NOT_COORDINATOR);
    }

    private void writeUpdate() {
        if (isClosed) {
            return;
        }
        ConsumerUpdateBuilder builder = new ConsumerUpdateBuilder();
        while (!unwrittenChanges.isEmpty() && (isNextUpdateAtomic || !builder.isFull())) {
            Map.Entry<String, PendingChange> change = Objects.requireNonNull(unwrittenChanges.pollFirstEntry());
            writtenChanges.put(change.getKey(), change.getValue());
            StoredConsumers.Entry entry = source.findEntry(change.getKey());
            if (entry == null) {
                builder.addRemoval(change.getKey());
            } else {
                builder.addMember(entry);
            }
        }
        // The change cannot be undone, so it has no limit. The limits of a request and of the metadata bound it.
        context.writer().writeChange(source.buildUpdate(builder), Integer.MAX_VALUE, error -> {
            if (isClosed) {
                return;
            }
            if (error == CoordinatorError.NONE) {
                completeUpdate();
            } else {
                repeatUpdate(error);
            }
        });
    }

    private void completeUpdate() {
        isNextUpdateAtomic = false;
        List<PendingChange> changes = List.copyOf(writtenChanges.values());
        writtenChanges.clear();
        changes.forEach(change -> source.onReleased(change.releasedPartitions()));
        changes.forEach(change -> change.completeCallbacks(CoordinatorError.NONE));
        isBusy = !unwrittenChanges.isEmpty();
        if (isBusy) {
            writeUpdate();
        } else {
            source.onIdle();
        }
    }

    private void repeatUpdate(CoordinatorError error) {
        CodeProbes.recordHit("groups.consumer_update_failed");
        failCallbacks(error);
        writtenChanges.reversed().forEach((memberId, failed) -> {
            PendingChange later = unwrittenChanges.get(memberId);
            if (later == null) {
                unwrittenChanges.putFirst(memberId, failed);
            } else {
                later.releasedPartitions().addAll(failed.releasedPartitions());
            }
        });
        writtenChanges.clear();
        context.loop().scheduleMs(RETRY_DELAY_MS, this::writeUpdate);
    }

    private void failCallbacks(CoordinatorError error) {
        Stream.concat(writtenChanges.values().stream(), unwrittenChanges.values().stream())
                .toList()
                .forEach(change -> change.completeCallbacks(error));
    }
}
