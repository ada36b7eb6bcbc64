package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.metadata.TopicConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Checks that each log start follows from a request, or from settings that were the controller's committed ones while
 * the committed log exceeded them. It uses no size or time of a replica.
 */
final class DeletionChecker {
    /** The settings of a partition, with the time and the committed end offset at which they last applied. */
    private record Period(TopicConfig config, long endTimeMs, long endOffset) {}

    private final HistoryChecker history;
    private final LongSupplier nowMs;
    private final Map<PartitionId, TopicConfig> currentConfigs = new HashMap<>();
    private final Map<PartitionId, List<Period>> pastPeriods = new HashMap<>();

    DeletionChecker(HistoryChecker history, LongSupplier nowMs) {
        this.history = history;
        this.nowMs = nowMs;
    }

    /** Called for each committed image, before any broker knows it. */
    void recordConfig(PartitionId partitionId, TopicConfig config) {
        TopicConfig previous = currentConfigs.put(partitionId, config);
        if (previous != null && !previous.equals(config)) {
            pastPeriods.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(createPeriod(partitionId, previous));
        }
    }

    void checkStartOffset(Object broker, PartitionId partitionId, long startOffset) {
        CommittedLog log = history.getLog(partitionId);
        if (startOffset <= log.getPermittedStartOffset()) {
            return;
        }
        List<Period> periods = new ArrayList<>(pastPeriods.getOrDefault(partitionId, List.of()));
        periods.add(createPeriod(partitionId, currentConfigs.getOrDefault(partitionId, TopicConfig.DEFAULT)));
        checkPromise(
                periods.stream().anyMatch(period -> permitsStartOffset(period, log, startOffset)),
                "P1: %s has log start offset %d in %s, but no request and no committed settings permit more than %d: %s",
                broker,
                startOffset,
                partitionId,
                log.getPermittedStartOffset(),
                periods);
        log.permitStartOffset(startOffset);
    }

    private Period createPeriod(PartitionId partitionId, TopicConfig config) {
        return new Period(config, nowMs.getAsLong(), history.getLog(partitionId).getEndOffset());
    }

    private boolean permitsStartOffset(Period period, CommittedLog log, long startOffset) {
        TopicConfig config = period.config();
        if (!config.getCleanupPolicy().deletes() || startOffset > period.endOffset()) {
            return false;
        }
        // The compacted topic has no creation times, and no retention.ms while its policy deletes.
        if (!config.isCompacted()
                && config.retentionMs() >= 0
                && log.getBatches(0, startOffset).stream()
                        .allMatch(batch -> batch.creationTimeMs <= period.endTimeMs() - config.retentionMs())) {
            CodeProbes.recordHit("check.deletion_by_time");
            return true;
        }
        long retainedBytes = config.isCompacted()
                ? history.getKeyValueChecker().measureMaxCompactedBytes(startOffset, period.endOffset())
                : log.measureBytes(startOffset, period.endOffset());
        if (config.retentionBytes() < 0 || retainedBytes < config.retentionBytes()) {
            return false;
        }
        CodeProbes.recordHit(config.isCompacted() ? "check.deletion_by_compacted_size" : "check.deletion_by_size");
        return true;
    }
}
