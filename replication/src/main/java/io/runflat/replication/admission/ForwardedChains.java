package io.runflat.replication.admission;

import io.runflat.common.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/** The outcomes of one peer's forwarded batches, on which their successors depend. Owned by the shard's event loop. */
final class ForwardedChains {
    private final EventLoop loop;

    /** By the ID of each request that is neither appended nor rejected. */
    private final Map<Long, List<Runnable>> successorTasks = new HashMap<>();

    /**
     * By request ID. A successor was sent before its forwarder saw the rejection, so it is outdated once that is older
     * than {@link ForwardedAppend#VALIDITY_MS}.
     */
    private final SequencedMap<Long, Long> rejectionTimesMs = new LinkedHashMap<>();

    ForwardedChains(EventLoop loop) {
        this.loop = loop;
    }

    void addRequest(long requestId) {
        successorTasks.putIfAbsent(requestId, new ArrayList<>());
    }

    boolean isUndecided(long requestId) {
        return successorTasks.containsKey(requestId);
    }

    boolean wasRejected(long requestId) {
        return rejectionTimesMs.containsKey(requestId);
    }

    /** The request must be undecided. */
    void runAfterDecision(long requestId, Runnable task) {
        Objects.requireNonNull(successorTasks.get(requestId)).add(task);
    }

    /** Only the first call for a request counts. */
    void recordDecision(long requestId, boolean isAppended) {
        List<Runnable> tasks = successorTasks.remove(requestId);
        if (tasks == null) {
            return;
        }
        long nowMs = loop.getClock().getMonotonicMs();
        while (!rejectionTimesMs.isEmpty()
                && nowMs - rejectionTimesMs.firstEntry().getValue() > ForwardedAppend.VALIDITY_MS) {
            rejectionTimesMs.pollFirstEntry();
        }
        if (!isAppended) {
            rejectionTimesMs.put(requestId, nowMs);
        }
        // The caller is still within the admission of this batch.
        tasks.forEach(loop::execute);
    }
}
