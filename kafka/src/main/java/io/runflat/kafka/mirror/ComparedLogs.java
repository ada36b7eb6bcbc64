package io.runflat.kafka.mirror;

import org.apache.kafka.common.TopicPartition;

/**
 * A partition and its copy, whose ends match.
 *
 * @param minTimestamp records with an earlier timestamp may have expired in either log
 */
record ComparedLogs(Log source, Log copy, long minTimestamp) {
    /** @param endOffset the last stable offset */
    record Log(TopicPartition partition, long startOffset, long endOffset) {}

    static String describeMissingRecord(RecordSummary original) {
        return "the copy differs: it lacks the record at offset " + original.offset();
    }

    static String describeExtraRecord(RecordSummary copied) {
        return "the copy differs: the source lacks the copy's record at offset " + copied.offset();
    }
}
