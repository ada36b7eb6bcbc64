package io.runflat.kafka.restore;

import java.util.List;

/**
 * The outcome of a restore. All offsets are those of the source cluster.
 *
 * @param catalogTime when the source cluster last stored its topics
 * @param completeTime records and commits from before it are restored or listed
 * @param problems what was not restored, other than {@code missingRanges}
 */
public record RestoreReport(
        String source,
        String catalogTime,
        String completeTime,
        List<String> topics,
        List<RestoredPartition> partitions,
        int groupCount,
        List<MissingRange> missingRanges,
        List<String> problems) {
    /** The new offsets are those from 0 to {@code recordCount}. The bucket has nothing from {@code endOffset} on. */
    public record RestoredPartition(String topic, int partition, long startOffset, long endOffset, long recordCount) {}

    public enum Reason {
        NO_OBJECT("no object has them"),
        NOT_UPLOADED("they were not uploaded, or the newest objects are missing"),
        DAMAGED("their object is damaged or unreadable"),
        LOST("the cluster had lost them before their upload"),
        UNKNOWN_HISTORY("their object is from a leader epoch that the catalog does not have"),
        DISCARDED("they were uploaded before a forced election of an empty replica, which started another log"),
        UNDECIDED("only the records of transactions whose outcome is not in the bucket"),
        TOO_LARGE("the record is too large for the producer");

        private final String description;

        Reason(String description) {
            this.description = description;
        }
    }

    /** {@code endOffset} is exclusive. */
    public record MissingRange(String topic, int partition, long startOffset, long endOffset, Reason reason) {
        @Override
        public String toString() {
            return "%s-%d offsets %d to %d: %s"
                    .formatted(topic, partition, startOffset, endOffset - 1, reason.description);
        }
    }

    public boolean isComplete() {
        return missingRanges.isEmpty() && problems.isEmpty();
    }
}
