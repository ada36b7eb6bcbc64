package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.history.ProducerEviction;
import io.runflat.storage.history.ProducerPage;
import io.runflat.storage.segment.ProducerPageFiles;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Moves the idle producers of one shard's logs to the disk, one page at a time. On a stalled or full disk, their rows
 * stay on the heap. Owned by the shard's event loop.
 */
final class ProducerEvictor {
    private static final byte[] NO_BYTES = {};
    private static final int MAX_LOGS_PER_TASK = 64;

    private record Target(JournaledLog core, long cutoffMs) {}

    private final ShardResources shard;
    private final ProducerPageFiles files;
    private final Queue<Target> targets = new ArrayDeque<>();

    /** For the first target. */
    private @Nullable ProducerEviction eviction;

    private boolean isStepRunning;

    ProducerEvictor(ShardResources shard) {
        this.shard = shard;
        this.files = shard.services.segmentFiles().getProducerPages();
    }

    boolean isIdle() {
        return targets.isEmpty();
    }

    /** Queues the producers of {@code core} whose last append was before {@code cutoffMs}. */
    void addLog(JournaledLog core, long cutoffMs) {
        targets.add(new Target(core, cutoffMs));
    }

    /** Continues until the queue is empty or the disk cannot take more. Called on each tick. */
    void resumeEviction() {
        if (shard.services.context().status().isFull()) {
            return;
        }
        files.startWriting();
        if (isStepRunning || files.hasBacklog()) {
            return;
        }
        for (int logCount = 0; !targets.isEmpty(); logCount++) {
            Target target = targets.element();
            LogState log = target.core().state;
            if (logCount == MAX_LOGS_PER_TASK) {
                scheduleStep();
                return;
            }
            if (eviction == null) {
                eviction = log.producers.startEviction(
                        target.cutoffMs(), log.tail.getCommittedOffset(), log.getTransactionHistory());
            }
            if (!target.core().isClosed() && !eviction.isComplete()) {
                evictNextRows(log, eviction);
                return;
            }
            eviction = null;
            targets.remove();
        }
    }

    private void evictNextRows(LogState log, ProducerEviction current) {
        ProducerPage page = current.findNextPage();
        if (page == null) {
            writePages(current, NO_BYTES);
            scheduleStep();
            return;
        }
        isStepRunning = true;
        shard.pageLoader.loadPage(log, page, bytes -> {
            if (bytes != null && page.equals(current.findNextPage())) {
                writePages(current, bytes);
            }
            finishStep();
        });
    }

    private void writePages(ProducerEviction current, byte[] pageBytes) {
        CodeProbes.recordHit("storage.producers_evicted");
        current.evictNextRows(pageBytes).forEach(page -> files.addPage(page.content()));
    }

    private void scheduleStep() {
        isStepRunning = true;
        shard.loop.scheduleNanos(0, this::finishStep);
    }

    private void finishStep() {
        isStepRunning = false;
        resumeEviction();
    }
}
