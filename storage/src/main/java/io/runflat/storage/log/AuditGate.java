package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadAuditor;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.segment.Extent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Lets a read of a segment without trailers return only batches that an audit has passed since the log was opened.
 * Owned by the shard's event loop.
 */
final class AuditGate {
    private static final long RETRY_INTERVAL_MS = 1_000;

    private final JournaledLog log;
    private final ReadAuditor auditor;
    private final OffsetRanges auditedRanges = new OffsetRanges();
    /** The running audits by their start offsets. */
    private final Map<Long, List<Runnable>> waitersByOffset = new HashMap<>(0);

    private final Map<Long, Long> retryTimesMsByOffset = new HashMap<>(0);

    AuditGate(JournaledLog log, ReadAuditor auditor) {
        this.log = log;
        this.auditor = auditor;
    }

    /**
     * Returns the offset before which a read of the extent at {@code offset} must end. A read reports damage itself.
     */
    long findReadLimit(long offset) {
        Extent extent = log.state.extents.findExtent(offset);
        if (extent == null
                || !extent.isHeld()
                || extent.segment().hasTrailers()
                || log.state.integrity.findEndOfDamage(offset) > offset) {
            return Long.MAX_VALUE;
        }
        return auditedRanges.containsOffset(offset) ? auditedRanges.findEndOfRange(offset) : offset;
    }

    /** Returns the status of a read at {@code offset}, which is its own limit. */
    ReadStatus requestAudit(long offset) {
        if (isAwaitingRetry(offset)) {
            return ReadStatus.FAILED;
        }
        if (!waitersByOffset.containsKey(offset)) {
            startAudit(offset);
        }
        return ReadStatus.PENDING;
    }

    /** Like {@link #requestAudit}. {@code onFinished} runs in a later task, whether or not the limit has risen. */
    void awaitAudit(long offset, Runnable onFinished) {
        if (requestAudit(offset) == ReadStatus.PENDING) {
            Objects.requireNonNull(waitersByOffset.get(offset)).add(onFinished);
        } else {
            log.shard.loop.execute(onFinished);
        }
    }

    private boolean isAwaitingRetry(long offset) {
        retryTimesMsByOffset.values().removeIf(timeMs -> timeMs <= log.shard.getTickTimeMs());
        return retryTimesMsByOffset.containsKey(offset);
    }

    private void startAudit(long offset) {
        CodeProbes.recordHit("storage.read_audited");
        List<Runnable> waiters = new ArrayList<>();
        waitersByOffset.put(offset, waiters);
        Extent extent = Objects.requireNonNull(log.state.extents.findExtent(offset));
        auditor.auditPrefix(new OffsetRange(offset, extent.endOffset()), endOffset -> {
            waitersByOffset.remove(offset);
            if (endOffset > offset) {
                auditedRanges.addRange(offset, endOffset);
            } else {
                retryTimesMsByOffset.put(offset, log.shard.getTickTimeMs() + RETRY_INTERVAL_MS);
            }
            waiters.forEach(Runnable::run);
            log.notifyListener(PartitionLog.Listener::onReadReady);
        });
    }
}
