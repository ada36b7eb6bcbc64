package io.runflat.kafka.restore;

import io.runflat.common.PartitionId;
import io.runflat.replication.catalog.ReplicaCatalog;
import io.runflat.replication.catalog.TopicCatalog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** When each partition's leader last exported it. One broker can lose the store long before the others. */
final class ExportTimes {
    /** Two export intervals, before the newest part of the catalog. */
    private static final long MAX_AGE_MS = 20_000;

    private final Map<PartitionId, Long> timesMs = new HashMap<>();
    private long newestTimeMs;
    private long completeTimeMs;

    ExportTimes(long topicsTimeMs) {
        newestTimeMs = topicsTimeMs;
        // A topic that is newer than the catalog is neither restored nor listed.
        completeTimeMs = topicsTimeMs;
    }

    void addLeadership(ReplicaCatalog.Leadership leadership) {
        timesMs.merge(leadership.partitionId(), leadership.timeMs(), Math::max);
        newestTimeMs = Math.max(newestTimeMs, leadership.timeMs());
    }

    /** Call after all leaderships are added. {@code subject} names what an outdated partition may lack. */
    void reportOutdatedPartitions(
            TopicCatalog.Topic topic, IntPredicate isSelected, String subject, Consumer<String> problems) {
        List<Integer> outdatedIndexes = new ArrayList<>();
        long oldestTimeMs = Long.MAX_VALUE;
        for (int index = 0; index < topic.partitionCount(); index++) {
            long timeMs = timesMs.getOrDefault(new PartitionId(topic.id(), index), Long.MIN_VALUE);
            if (!isSelected.test(index)) {
                continue;
            }
            if (timeMs >= newestTimeMs - MAX_AGE_MS) {
                completeTimeMs = Math.min(completeTimeMs, timeMs);
            } else {
                outdatedIndexes.add(index);
                oldestTimeMs = Math.min(oldestTimeMs, timeMs);
            }
        }
        if (!outdatedIndexes.isEmpty()) {
            problems.accept(subject + " of " + topic.name() + " partitions " + outdatedIndexes + ": "
                    + (oldestTimeMs == Long.MIN_VALUE
                            ? "the catalog has no export by their leaders"
                            : "their leaders' exports end at " + Instant.ofEpochMilli(oldestTimeMs)));
        }
    }

    /** Returns the time up to which the catalog has every checked partition that was not reported. */
    Instant getCompleteTime() {
        return Instant.ofEpochMilli(completeTimeMs);
    }
}
