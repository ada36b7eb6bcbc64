package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.history.ProducerPage;
import io.runflat.storage.segment.ProducerPageFiles;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the disk space and the heap of one shard's evicted producer rows. Above the limit, the oldest pages whose
 * batches are all deleted are forgotten, and above twice the limit any others. The logs with the most pages go first.
 */
final class ProducerPageLimit {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProducerPageLimit.class);

    private final long maxPageCount;
    private final long maxBytes;
    private long pageCount;
    private long storedBytes;

    ProducerPageLimit(long maxPageCount, long maxBytes) {
        this.maxPageCount = maxPageCount;
        this.maxBytes = maxBytes;
    }

    /** Called once. */
    void applyLimit(List<LogState> logs) {
        logs.forEach(log -> log.producers.listPages().forEach(page -> countPage(page, 1)));
        if (!exceedsMultiple(1)) {
            return;
        }
        long previousCount = pageCount;
        List<LogState> sortedLogs = logs.stream()
                .sorted(Comparator.comparingInt(
                        (LogState log) -> -log.producers.listPages().size()))
                .toList();
        sortedLogs.forEach(log -> forgetPages(log, log.getStartOffset(), 1));
        sortedLogs.forEach(log -> forgetPages(log, Long.MAX_VALUE, 2));
        if (pageCount < previousCount) {
            CodeProbes.recordHit("storage.producer_pages_forgotten");
            LOGGER.warn(
                    "Forgot {} pages of idle producers, because they exceed {} pages or {} bytes. Reuse producers instead of creating them often",
                    previousCount - pageCount,
                    maxPageCount,
                    maxBytes);
        }
    }

    private void forgetPages(LogState log, long maxEndOffset, int factor) {
        List<ProducerPage> candidates = log.producers.listPages().stream()
                .filter(page -> page.endOffset() <= maxEndOffset)
                .sorted(Comparator.comparingLong(ProducerPage::endOffset))
                .toList();
        for (int index = 0; index < candidates.size() && exceedsMultiple(factor); index++) {
            log.producers.forgetPage(candidates.get(index));
            countPage(candidates.get(index), -1);
        }
    }

    private void countPage(ProducerPage page, int sign) {
        pageCount += sign;
        storedBytes += (long) sign * ProducerPageFiles.getStoredBytes(page.content());
    }

    private boolean exceedsMultiple(int factor) {
        return pageCount > factor * maxPageCount || storedBytes > factor * maxBytes;
    }
}
