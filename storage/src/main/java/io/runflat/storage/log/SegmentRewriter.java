package io.runflat.storage.log;

import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeAuditor;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Selects the extents without trailers of one shard's verified logs, and rewrites each after an audit, because its new
 * trailers would certify foreign batches too. Owned by the shard's event loop.
 */
final class SegmentRewriter {
    private static final long AUDIT_RETRY_INTERVAL_MS = 500;
    /** A batch on which the replicas disagree fails every audit. */
    private static final long MAX_AUDIT_RETRY_INTERVAL_MS = 30_000;

    private final ShardResources shard;
    private final ScrubPacer pacer;
    private final SequencedSet<WalBackedLog> logs = new LinkedHashSet<>();

    /** The progress in the first of {@link #logs}. */
    private long nextOffset;

    private long nextAttemptMs = Long.MIN_VALUE;
    private long retryIntervalMs = AUDIT_RETRY_INTERVAL_MS;

    SegmentRewriter(ShardResources shard, ScrubPacer pacer) {
        this.shard = shard;
        this.pacer = pacer;
    }

    /** The verification of {@code log} has found the damage that a rewrite must leave out. */
    void addLog(WalBackedLog log) {
        if (SegmentRewrite.findNext(log, pacer, 0, Long.MAX_VALUE) != null) {
            logs.add(log);
        }
    }

    /** Returns false if no rewrite is due. Otherwise {@code onFinished} runs later, unless the directory fails. */
    boolean startStep(Runnable onFinished) {
        while (!logs.isEmpty() && shard.getTickTimeMs() >= nextAttemptMs) {
            WalBackedLog log = logs.getFirst();
            SegmentRewrite rewrite = SegmentRewrite.findNext(log, pacer, nextOffset, Long.MAX_VALUE);
            RangeAuditor auditor = log.ranges.getAuditor();
            if (rewrite == null || !rewrite.canContinue()) {
                logs.removeFirst();
                nextOffset = 0;
            } else if (auditor == null) {
                postponeLog();
            } else {
                OffsetRange range = rewrite.getRange();
                auditor.auditRange(range, isAudited -> {
                    if (isAudited) {
                        retryIntervalMs = AUDIT_RETRY_INTERVAL_MS;
                        rewriteRange(log, range, onFinished);
                    } else {
                        postponeLog();
                        retryIntervalMs = Math.min(2 * retryIntervalMs, MAX_AUDIT_RETRY_INTERVAL_MS);
                        onFinished.run();
                    }
                });
                return true;
            }
        }
        return false;
    }

    /** A replacement by the audit splits {@code range} into several extents. */
    private void rewriteRange(WalBackedLog log, OffsetRange range, Runnable onFinished) {
        SegmentRewrite rewrite =
                SegmentRewrite.findNext(log, pacer, Math.max(nextOffset, range.startOffset()), range.endOffset());
        if (rewrite == null) {
            nextOffset = range.endOffset();
            onFinished.run();
        } else {
            nextOffset = rewrite.getRange().endOffset();
            rewrite.start(() -> rewriteRange(log, range, onFinished));
        }
    }

    private void postponeLog() {
        logs.addLast(logs.removeFirst());
        nextOffset = 0;
        nextAttemptMs = shard.getTickTimeMs() + retryIntervalMs;
    }
}
