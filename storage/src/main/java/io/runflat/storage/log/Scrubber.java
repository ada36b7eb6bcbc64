package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.storage.WorkClass;
import io.runflat.storage.io.DirectoryIoStatus;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.IndexEntry;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.SegmentQuery;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the segments and indexes of one shard in the background, and rewrites the segments without trailers. A pass
 * visits each log once, the least recently scrubbed first, so a restart continues where the last process stopped. Owned
 * by the shard's event loop.
 */
final class Scrubber {
    /** The progress that a crash may lose. */
    private static final long PROGRESS_INTERVAL_MS = 10_000;

    private static final int STEPS_PER_IO = 4;

    private final ShardResources shard;
    private final Collection<WalBackedLog> logs;
    private final DirectoryIoStatus status;
    private final ScrubPacer pacer;
    private final SegmentRewriter rewriter;
    private final SequencedSet<WalBackedLog> remainingLogs = new LinkedHashSet<>();
    /** Logs that this pass resumed in the middle. It visits them again, since their start predates the restart. */
    private final Set<WalBackedLog> resumedLogs = new HashSet<>();

    private @Nullable LogScan scan;
    private boolean stepRunning;
    private boolean passRunning;
    private long nextPassMs = Long.MIN_VALUE;
    private long highestSequence;
    private long passCount;
    private volatile long lastPassEndMs;

    /** {@code logs} is a live view. */
    Scrubber(ShardResources shard, Collection<WalBackedLog> logs) {
        this.shard = shard;
        this.logs = logs;
        this.status = shard.services.context().status();
        this.pacer = new ScrubPacer(shard, logs);
        this.rewriter = new SegmentRewriter(shard, pacer);
        this.lastPassEndMs = shard.getTickTimeMs();
    }

    long getPassCount() {
        return passCount;
    }

    /** On the monotonic clock. Before the first pass has ended, returns the time of the construction. Thread-safe. */
    long getLastPassEndMs() {
        return lastPassEndMs;
    }

    /** Damage is rarely confined to one range, so {@code log} is next, and a pass that is not running starts now. */
    void expediteLog(WalBackedLog log) {
        if (!passRunning) {
            startPass();
        }
        if (passRunning && (scan == null || !scan.log.equals(log))) {
            if (scan != null) {
                remainingLogs.addFirst(scan.log);
                scan = null;
            }
            remainingLogs.addFirst(log);
        }
    }

    void runTick() {
        if (!passRunning && shard.getTickTimeMs() >= nextPassMs) {
            startPass();
        }
        startStep();
    }

    private void startPass() {
        if (shard.config.scrub().isEnabled()) {
            passRunning = true;
            pacer.startPass();
            nextPassMs = shard.getTickTimeMs() + shard.config.scrub().intervalMs();
            logs.stream()
                    .sorted(Comparator.comparingLong(log -> log.state.integrity.scrubSequence))
                    .forEach(log -> {
                        highestSequence = Math.max(highestSequence, log.state.integrity.scrubSequence);
                        remainingLogs.add(log);
                        if (log.state.integrity.scrubOffset > 0) {
                            resumedLogs.add(log);
                        }
                    });
        }
    }

    private void startStep() {
        while (!stepRunning && !status.isStopped() && status.getHealth() == DirectoryHealth.HEALTHY) {
            if (scan != null) {
                scan.startStep();
            } else if (rewriter.startStep(this::completeStep)) {
                stepRunning = true;
            } else if (!passRunning) {
                return;
            } else if (!remainingLogs.isEmpty()) {
                scan = new LogScan(remainingLogs.removeFirst());
            } else {
                CodeProbes.recordHit("storage.scrub_pass");
                passRunning = false;
                passCount++;
                lastPassEndMs = shard.getTickTimeMs();
            }
        }
    }

    private void completeStep() {
        stepRunning = false;
        startStep();
    }

    /** Covers the segments that the log had at the start, so that it ends however fast the log grows. */
    private final class LogScan {
        private final WalBackedLog log;
        private final LogIntegrity integrity;
        private final long endOffset;
        private long persistedMs = shard.getTickTimeMs();
        private @Nullable Extent currentExtent;
        private @Nullable IndexEntry cursor;
        private boolean rebuildsIndex;

        LogScan(WalBackedLog log) {
            this.log = log;
            this.integrity = log.state.integrity;
            this.endOffset = log.state.extents.findLastEnd(Long.MAX_VALUE);
        }

        void startStep() {
            long offset = Math.max(integrity.scrubOffset, log.state.getFirstBatchOffset());
            Extent extent = log.core.isClosed() ? null : log.state.extents.findNextHeldExtent(offset);
            if (extent == null || Math.max(offset, extent.startOffset()) >= endOffset) {
                finishScan();
                return;
            }
            if (shard.services.segmentFiles().isUnsorted(extent.segment())) {
                // One operation per batch would delay the pass without bound. A later pass verifies the copy file.
                CodeProbes.recordHit("storage.unsorted_segment_not_scrubbed");
                integrity.scrubOffset = extent.endOffset();
                return;
            }
            if (currentExtent == null
                    || currentExtent.segment().id() != extent.segment().id()
                    || currentExtent.startOffset() != extent.startOffset()) {
                cursor = null;
                rebuildsIndex = false;
            }
            currentExtent = extent;
            stepRunning = true;
            int stepBytes = shard.config.segments().ioBytes() / STEPS_PER_IO;
            SegmentQuery.Verify query = new SegmentQuery.Verify(
                    Math.max(offset, extent.startOffset()), cursor, extent.endOffset(), stepBytes);
            log.damage.verifyExtent(extent, query, rebuildsIndex, result -> completeStep(extent, result));
        }

        private void completeStep(Extent extent, ReadResult result) {
            int readBytes = 0;
            if (result instanceof ReadResult.Verified verified) {
                readBytes = verified.readBytes();
                advanceCursor(extent, verified);
            }
            long delayNanos = pacer.recordRead(readBytes);
            shard.services
                    .context()
                    .budget()
                    .requestOperation(
                            WorkClass.SCRUB,
                            readBytes,
                            () -> shard.loop.scheduleNanos(delayNanos, Scrubber.this::completeStep));
        }

        private void advanceCursor(Extent extent, ReadResult.Verified verified) {
            if (verified.hasMissingSlots() && !rebuildsIndex) {
                rebuildsIndex = true;
                cursor = extent.firstEntry();
                return;
            }
            cursor = verified.end();
            integrity.scrubOffset = Math.max(integrity.scrubOffset, Math.min(cursor.offset(), extent.endOffset()));
            if (shard.getTickTimeMs() - persistedMs >= PROGRESS_INTERVAL_MS) {
                persistedMs = shard.getTickTimeMs();
                log.core.recordIntegrityChange();
            }
        }

        /** A log without segments causes no WAL entry. */
        private void finishScan() {
            scan = null;
            rewriter.addLog(log);
            if (resumedLogs.remove(log)) {
                remainingLogs.addLast(log);
            }
            if (integrity.scrubOffset > 0) {
                integrity.scrubOffset = 0;
                integrity.scrubSequence = ++highestSequence;
                log.core.recordIntegrityChange();
            }
        }
    }
}
