package io.runflat.groups.membership;

import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.model.GroupMemory;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Member IDs that were issued to clients which have not yet joined with them. */
final class PendingMemberIds {
    /** Beyond this, the oldest ID is revoked, and its client requests another. */
    private static final int MAX_COUNT = 10_000;

    private final SequencedMap<String, ScheduledTask> expirations = new LinkedHashMap<>();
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

    /** Returns whether {@code memberId} was pending. */
    boolean removeId(String memberId) {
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
        updateMemory();
    }

    private void updateMemory() {
        memory.setBytes((long) expirations.size() * HeapEstimates.MEMBER_BYTES);
    }
}
