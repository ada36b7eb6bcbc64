package io.runflat.simulator.check;

import io.runflat.common.PartitionId;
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
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Lists the deletions that are due in a healthy cluster without writes. {@link DeletionChecker} rejects the others. */
public final class RetentionChecker {
    /** A longer {@code retention.ms} does not end within a run. */
    static final long MAX_RETENTION_MS = 10_000;

    /** The size of a compacted range until it is read to its end. It exceeds every {@code retention.bytes} of a run. */
    private static final long UNMEASURED_BYTES = Integer.MAX_VALUE;

    private record RangeKey(PartitionLog log, HeldRange held) {}

    private final SimulatedCluster cluster;
    private final HistoryChecker history;

    /** The size of the batches with records in each compacted range. */
    private final Map<RangeKey, Long> liveBytesByRange = new HashMap<>();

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
                .mapToLong(held -> held.times().compaction().isCompacted()
                        ? measureLiveBytes(new RangeKey(log, held))
                        : measureRange(log, held))
                .sum();
        return sizeBytes > config.retentionBytes() * (config.isCompacted() ? 1.25 : 1);
    }

    private long measureLiveBytes(RangeKey key) {
        if (liveBytesByRange.putIfAbsent(key, UNMEASURED_BYTES) == null) {
            readLiveBatches(key, key.held().range().startOffset(), 0);
        }
        return liveBytesByRange.getOrDefault(key, UNMEASURED_BYTES);
    }

    /** Parses with Kafka's classes, so the result depends on no size or gap test of the broker. */
    private void readLiveBatches(RangeKey key, long offset, long precedingBytes) {
        long endOffset = key.held().range().endOffset();
        key.log().getRanges().readRange(offset, endOffset, RangeEncoding.BATCHES, WorkClass.REPLAY, data -> {
            if (!(data instanceof RangeData.Records records)) {
                liveBytesByRange.remove(key);
                return;
            }
            long liveBytes = precedingBytes;
            for (RecordBatch batch : MemoryRecords.readableRecords(
                            records.data().nioBuffer().slice())
                    .batches()) {
                liveBytes += batch.iterator().hasNext() ? batch.sizeInBytes() : 0;
            }
            if (records.range().endOffset() < endOffset) {
                readLiveBatches(key, records.range().endOffset(), liveBytes);
            } else {
                liveBytesByRange.put(key, liveBytes);
            }
        });
    }

    /**
     * A replica only estimates the size of a partly replaced segment, so this prefers the size of the committed
     * batches.
     */
    private long measureRange(PartitionLog log, HeldRange held) {
        long sizeBytes = history.getLog(log.getPartitionId())
                .measureBytes(held.range().startOffset(), held.range().endOffset());
        return sizeBytes == Long.MAX_VALUE ? held.sizeBytes() : sizeBytes;
    }
}
