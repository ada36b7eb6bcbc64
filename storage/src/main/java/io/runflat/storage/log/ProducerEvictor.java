package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.storage.history.ProducerEviction;
import io.runflat.storage.history.ProducerPage;
import io.runflat.storage.io.DirectoryIoStatus;
import io.runflat.storage.segment.ProducerPageFiles;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves the idle producers of one shard's logs to the disk, one page at a time. On a stalled or full disk, their rows
 * stay on the heap. Owned by the shard's event loop.
 */
final class ProducerEvictor {
    private static final byte[] NO_BYTES = {};
    private static final int MAX_LOGS_PER_TASK = 64;

    private final DirectoryIoStatus status;
    private final EventLoop loop;
    private final ProducerPageLoader pageLoader;
    private final ProducerPageFiles files;
    private final SequencedMap<LogState, Long> cutoffsMsByLog = new LinkedHashMap<>();

    /** For the first log. */
    private @Nullable ProducerEviction eviction;

    private boolean isStepRunning;

    ProducerEvictor(DirectoryServices services, EventLoop loop, ProducerPageLoader pageLoader) {
        this.status = services.context().status();
        this.loop = loop;
        this.pageLoader = pageLoader;
        this.files = services.segmentFiles().getProducerPages();
    }

    boolean isIdle() {
        return cutoffsMsByLog.isEmpty();
    }

    /** Queues the producers of {@code log} whose last append was before {@code cutoffMs}. */
    void addLog(LogState log, long cutoffMs) {
        cutoffsMsByLog.put(log, cutoffMs);
    }

    void removeLog(LogState log) {
        if (!isIdle() && cutoffsMsByLog.firstEntry().getKey().equals(log)) {
            eviction = null;
        }
        cutoffsMsByLog.remove(log);
    }

    /** Continues until the queue is empty or the disk cannot take more. Called on each tick. */
    void resumeEviction() {
        if (status.isFull() || status.isStopped()) {
            return;
        }
        files.startWriting();
        if (isStepRunning || files.hasBacklog()) {
            return;
        }
        for (int logCount = 0; !isIdle(); logCount++) {
            Map.Entry<LogState, Long> entry = cutoffsMsByLog.firstEntry();
            LogState log = entry.getKey();
            if (logCount == MAX_LOGS_PER_TASK) {
                scheduleStep();
                return;
            }
            if (eviction == null) {
                eviction = new ProducerEviction(
                        log.producers, entry.getValue(), log.tail.getCommittedOffset(), log.getTransactionHistory());
            }
            if (!eviction.isComplete()) {
                evictNextRows(log, eviction);
                return;
            }
            removeLog(log);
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
        pageLoader.loadPage(log, page, bytes -> {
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
        loop.scheduleNanos(0, this::finishStep);
    }

    private void finishStep() {
        isStepRunning = false;
        resumeEviction();
    }
}
