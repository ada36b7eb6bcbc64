package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.storage.WorkClass;
import io.runflat.storage.io.DirectoryStatus;
import io.runflat.storage.segment.IndexEntry;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentQuery;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the segments and indexes of one shard in the background, and persists and publishes its logs' damage. A pass
 * visits each log once, the least recently scrubbed first, so a restart continues where the last process stopped. Owned by
 * the shard's event loop, except where noted.
 */
final class Scrubber {
    /** The progress that a crash may lose. */
    private static final long PROGRESS_INTERVAL_MS = 10_000;

    private static final int STEPS_PER_IO = 4;

    private final ShardLogStore store;
    private final Collection<WalBackedLog> logs;
    private final DirectoryStatus status;
    private final SequencedSet<WalBackedLog> remainingLogs = new LinkedHashSet<>();
    /** Logs that this pass resumed in the middle. It visits them again, since their start predates the restart. */
    private final Set<WalBackedLog> resumedLogs = new HashSet<>();

    private final SequencedSet<WalBackedLog> changedLogs = new LinkedHashSet<>();
    private @Nullable LogScan scan;
    private boolean stepRunning;
    private boolean passRunning;
    private long nextPassMs = Long.MIN_VALUE;
    private long highestSequence;
    private long passCount;
    private volatile List<PartitionId> damagedPartitions = List.of();

    /** {@code logs} is a live view. */
    Scrubber(ShardLogStore store, Collection<WalBackedLog> logs) {
        this.store = store;
        this.logs = logs;
        this.status = store.services.context().status();
    }

    /** Thread-safe. */
    List<PartitionId> getDamagedPartitions() {
        return damagedPartitions;
    }

    long getPassCount() {
        return passCount;
    }

    void publishDamage() {
        damagedPartitions = logs.stream()
                .filter(log -> log.state.integrity.isDamaged())
                .map(WalBackedLog::getPartitionId)
                .toList();
    }

    /** The next tick persists and publishes the log's integrity. */
    void recordChange(WalBackedLog log) {
        changedLogs.add(log);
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
        if (!passRunning && store.getTickTimeMs() >= nextPassMs) {
            startPass();
        }
        startStep();
        persistChanges();
    }

    void persistChanges() {
        if (!changedLogs.isEmpty()) {
            changedLogs.forEach(WalBackedLog::persistIntegrity);
            changedLogs.clear();
            publishDamage();
        }
    }

    private void startPass() {
        if (store.config.scrub().isEnabled()) {
            passRunning = true;
            nextPassMs = store.getTickTimeMs() + store.config.scrub().intervalMs();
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
        while (passRunning && !stepRunning && !status.isStopped() && status.getHealth() == DirectoryHealth.HEALTHY) {
            if (scan != null) {
                scan.startStep();
            } else if (!remainingLogs.isEmpty()) {
                scan = new LogScan(remainingLogs.removeFirst());
            } else {
                CodeProbes.recordHit("storage.scrub_pass");
                passRunning = false;
                passCount++;
            }
        }
    }

    /** Covers the segments that the log had at the start, so that it ends however fast the log grows. */
    private final class LogScan {
        private final WalBackedLog log;
        private final LogIntegrity integrity;
        private final long endOffset;
        private long persistedMs = store.getTickTimeMs();
        private @Nullable Segment currentSegment;
        private @Nullable IndexEntry cursor;
        private boolean rebuildsIndex;

        LogScan(WalBackedLog log) {
            this.log = log;
            this.integrity = log.state.integrity;
            this.endOffset = log.state.tail.getFlushedOffset();
        }

        void startStep() {
            long offset = Math.max(integrity.scrubOffset, log.state.getFirstBatchOffset());
            Segment segment = offset < endOffset && !log.isClosed() ? log.state.segments.findSegment(offset) : null;
            if (segment == null) {
                finishScan();
                return;
            }
            if (currentSegment == null || currentSegment.id() != segment.id()) {
                cursor = null;
                rebuildsIndex = false;
            }
            currentSegment = segment;
            stepRunning = true;
            int stepBytes = store.config.segments().ioBytes() / STEPS_PER_IO;
            SegmentQuery.Verify query = new SegmentQuery.Verify(offset, cursor, segment.endOffset(), stepBytes);
            log.damage.verifySegment(segment, query, rebuildsIndex, result -> completeStep(segment, result));
        }

        private void completeStep(Segment segment, ReadResult result) {
            int readBytes = 0;
            if (result instanceof ReadResult.Verified verified) {
                readBytes = verified.readBytes();
                advanceCursor(segment, verified);
            }
            // The minimum keeps small segments from turning the configured byte rate into a high operation rate.
            long delayNanos = store.services
                    .scrubRate()
                    .consumeTokens(
                            Math.max(readBytes, store.config.segments().ioBytes() / 8),
                            store.loop.getClock().getMonotonicNanos());
            store.services
                    .context()
                    .budget()
                    .requestOperation(
                            WorkClass.SCRUB,
                            readBytes,
                            () -> store.loop.scheduleNanos(delayNanos, () -> {
                                stepRunning = false;
                                Scrubber.this.startStep();
                            }));
        }

        private void advanceCursor(Segment segment, ReadResult.Verified verified) {
            if (verified.hasMissingSlots() && !rebuildsIndex) {
                rebuildsIndex = true;
                cursor = IndexEntry.createFirstEntry(segment);
                return;
            }
            cursor = verified.end();
            integrity.scrubOffset = Math.max(integrity.scrubOffset, cursor.offset());
            if (store.getTickTimeMs() - persistedMs >= PROGRESS_INTERVAL_MS) {
                persistedMs = store.getTickTimeMs();
                recordChange(log);
            }
        }

        /** A log without segments causes no WAL entry. */
        private void finishScan() {
            scan = null;
            if (resumedLogs.remove(log)) {
                remainingLogs.addLast(log);
            }
            if (integrity.scrubOffset > 0) {
                integrity.scrubOffset = 0;
                integrity.scrubSequence = ++highestSequence;
                recordChange(log);
            }
        }
    }
}
