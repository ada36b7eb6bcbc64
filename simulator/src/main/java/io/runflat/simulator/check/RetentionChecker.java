package io.runflat.simulator.check;

import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.storage.HeldRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.WorkClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Lists the deletions that are due in a healthy cluster without writes. {@link DeletionChecker} rejects the others. */
public final class RetentionChecker {
    /** A longer {@code retention.ms} does not end within a run. */
    private static final long MAX_RETENTION_MS = 10_000;

    private record RangeKey(PartitionLog log, HeldRange held) {}

    private final SimulatedCluster cluster;
    private final HistoryChecker history;

    /** The size of the gap batches that the reads of each compacted range have found so far. */
    private final Map<RangeKey, Long> gapBytesByRange = new HashMap<>();

    public RetentionChecker(SimulatedCluster cluster, HistoryChecker history) {
        this.cluster = cluster;
        this.history = history;
    }

    public List<String> findDueDeletions() {
        List<String> problems = new ArrayList<>();
        for (TopicInfo topic : cluster.getCommittedImage().topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionId partitionId = new PartitionId(topic.id(), index);
                int leaderId = topic.partitions().get(index).leader();
                if (leaderId < 0 || !topic.config().getCleanupPolicy().deletes()) {
                    continue;
                }
                for (PartitionLog log : cluster.getBroker(leaderId).getLogs(partitionId)) {
                    if (exceedsRetentionMs(log, topic.config()) || exceedsRetentionBytes(log, topic.config())) {
                        problems.add(partitionId + " retains offsets " + log.getStartOffset() + " to "
                                + log.getCommittedOffset() + " under " + topic.config() + ": "
                                + log.getRanges().listHeldRanges());
                    }
                }
            }
        }
        return problems;
    }

    private boolean exceedsRetentionMs(PartitionLog log, TopicConfig config) {
        return config.retentionMs() >= 0
                && config.retentionMs() <= MAX_RETENTION_MS
                && log.getStartOffset() < history.getLog(log.getPartitionId()).getEndOffset();
    }

    /** A compacted log may have a quarter of the limit and its last range uncompacted. */
    private boolean exceedsRetentionBytes(PartitionLog log, TopicConfig config) {
        if (config.retentionBytes() < 0) {
            return false;
        }
        List<HeldRange> ranges = log.getRanges().listHeldRanges();
        long sizeBytes = ranges.stream()
                .limit(Math.max(0, ranges.size() - (config.isCompacted() ? 1 : 0)))
                .skip(1)
                .mapToLong(held ->
                        measureRange(log, held) - (config.isCompacted() ? measureGapBytes(new RangeKey(log, held)) : 0))
                .sum();
        return sizeBytes > config.retentionBytes() * (config.isCompacted() ? 1.25 : 1);
    }

    private long measureGapBytes(RangeKey key) {
        if (key.held().times().compaction().isCompacted() && gapBytesByRange.putIfAbsent(key, 0L) == null) {
            readGaps(key, key.held().range().startOffset());
        }
        return gapBytesByRange.getOrDefault(key, 0L);
    }

    private void readGaps(RangeKey key, long offset) {
        long endOffset = key.held().range().endOffset();
        key.log().getRanges().readRange(offset, endOffset, RangeEncoding.BATCHES, WorkClass.REPLAY, data -> {
            if (data instanceof RangeData.Records records) {
                int gapBytes = records.data().readableBytes() - RecordBatches.measureBytesWithoutGaps(records.data());
                gapBytesByRange.merge(key, (long) gapBytes, Long::sum);
                if (records.range().endOffset() < endOffset) {
                    readGaps(key, records.range().endOffset());
                }
            } else {
                gapBytesByRange.remove(key);
            }
        });
    }

    /** A replica only estimates the size of a partly replaced segment, so this prefers the size of the committed batches. */
    private long measureRange(PartitionLog log, HeldRange held) {
        long sizeBytes = history.getLog(log.getPartitionId())
                .measureBytes(held.range().startOffset(), held.range().endOffset());
        return held.times().compaction().isCompacted() || sizeBytes == Long.MAX_VALUE ? held.sizeBytes() : sizeBytes;
    }
}
