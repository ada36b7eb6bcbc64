package io.runflat.groups.membership;

import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.model.GroupMemory;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** Member IDs that were issued to clients which have not yet joined with them. */
final class PendingMemberIds {
    /** Beyond this, the oldest ID is revoked, and its client requests another. */
    private static final int MAX_COUNT = 10_000;

    private final SequencedMap<String, ScheduledTask> expirations = new LinkedHashMap<>();
    private final Set<String> deferredIds = new HashSet<>();
    private final EventLoop loop;
    private final Runnable onExpired;
    private final GroupMemory.Reservation memory;

    PendingMemberIds(GroupContext context, Runnable onExpired) {
        this.loop = context.loop();
        this.memory = context.memory().reserveBytes(0);
        this.onExpired = onExpired;
    }

    boolean isEmpty() {
        return expirations.isEmpty();
    }

    void addId(String memberId, int timeoutMs) {
        if (expirations.size() == MAX_COUNT) {
            removeId(expirations.firstEntry().getKey());
        }
        expirations.put(memberId, loop.scheduleMs(timeoutMs, () -> {
            removeId(memberId);
            onExpired.run();
        }));
        updateMemory();
    }

    boolean containsId(String memberId) {
        return expirations.containsKey(memberId);
    }

    /** Records that the client with {@code id} was told to repeat its join. Returns false if it was told before. */
    boolean deferId(String id, int timeoutMs) {
        removeExpiration(id);
        addId(id, timeoutMs);
        return deferredIds.add(id);
    }

    boolean hasDeferredIds() {
        return !deferredIds.isEmpty();
    }

    /** Returns whether {@code memberId} was pending. */
    boolean removeId(String memberId) {
        deferredIds.remove(memberId);
        return removeExpiration(memberId);
    }

    private boolean removeExpiration(String memberId) {
        ScheduledTask expiration = expirations.remove(memberId);
        if (expiration != null) {
            expiration.cancel();
            updateMemory();
        }
        return expiration != null;
    }

    void removeAll() {
        expirations.values().forEach(ScheduledTask::cancel);
        expirations.clear();
        deferredIds.clear();
        updateMemory();
    }

    private void updateMemory() {
        memory.setBytes((long) expirations.size() * HeapEstimates.MEMBER_BYTES);
    }
}
