package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.Partition;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.storage.EpochHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Checks that each log start follows from a request, or from settings that were the controller's committed ones while
 * the committed log exceeded them. It uses no size or time of a replica. Also checks that no replica serves a record
 * that a leader has shown as deleted. A leader epoch and an offset identify a record, even after a forced election.
 */
final class DeletionChecker {
    /** The settings of a partition, with the time and the committed end offset at which they last applied. */
    private record Period(TopicConfig config, long endTimeMs, long endOffset) {}

    private final HistoryChecker history;
    private final LongSupplier nowMs;
    private final Map<PartitionId, TopicConfig> currentConfigs = new HashMap<>();
    private final Map<PartitionId, List<Period>> pastPeriods = new HashMap<>();

    /** By the epoch that appended them, the end of the records that a leader has shown as deleted. */
    private final Map<PartitionId, Map<Integer, Long>> deletedOffsets = new HashMap<>();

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

    /**
     * For a topic without retention. A request must not delete a record that a later leader appended at its offsets.
     */
    void checkRequestedStartOffset(Object broker, Partition replica) {
        long startOffset = replica.getLogStartOffset();
        int epoch = replica.getEpochHistory().findEpochOfOffset(startOffset - 1);
        long requestedOffset = history.getLog(replica.getId()).getRequestedOffsetSince(epoch);
        checkPromise(
                startOffset <= requestedOffset,
                "P1: %s has deleted offset %d of epoch %d in %s, but no request since that epoch exceeds %d",
                broker,
                startOffset - 1,
                epoch,
                replica.getId(),
                requestedOffset);
    }

    /** Returns whether the committed log start of {@code replica} shows further records as deleted. */
    boolean recordCommittedStartOffset(Partition replica) {
        Map<Integer, Long> offsetsByEpoch = deletedOffsets.computeIfAbsent(replica.getId(), _ -> new HashMap<>());
        EpochHistory epochs = replica.getEpochHistory();
        boolean hasNewRecords = false;
        long endOffset = replica.getCommittedLogStartOffset();
        int epoch = endOffset > 0 ? epochs.findEpochOfOffset(endOffset - 1) : LogPosition.NO_EPOCH;
        while (epoch != LogPosition.NO_EPOCH && endOffset > offsetsByEpoch.getOrDefault(epoch, 0L)) {
            hasNewRecords = true;
            offsetsByEpoch.put(epoch, endOffset);
            LogPosition previousEnd = Objects.requireNonNullElse(epochs.findEpochEnd(epoch - 1), LogPosition.EMPTY);
            epoch = previousEnd.epoch();
            endOffset = previousEnd.offset();
        }
        return hasNewRecords;
    }

    /** The deleted records of a log are a prefix, so its first record decides. */
    void checkNoDeletedRecordIsServed(SimulatedBroker broker, Partition replica) {
        long offset = replica.getLogStartOffset();
        int epoch = replica.getEpochHistory().findEpochOfOffset(offset);
        long deletedOffset =
                deletedOffsets.getOrDefault(replica.getId(), Map.of()).getOrDefault(epoch, 0L);
        checkPromise(
                offset >= Math.min(deletedOffset, replica.getHighWatermark())
                        || !(replica.isLeadershipConfirmed()
                                || replica.canServeFollowerReads(Objects.requireNonNullElse(broker.findRack(), ""))),
                "P2: %s serves offset %d of epoch %d in %s, although a leader has shown log start offset %d",
                broker,
                offset,
                epoch,
                replica.getId(),
                deletedOffset);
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
