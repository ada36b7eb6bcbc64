package io.runflat.cli.operator;

import io.runflat.common.PartitionId;

/** Offsets that a replica has not copied from its peers yet. {@code endOffset} is exclusive. */
record AbsentRangeReport(String topicId, int partition, long startOffset, long endOffset) {
    AbsentRangeReport(PartitionId id, long startOffset, long endOffset) {
        this(DirectoryOptions.formatTopicId(id.topicId()), id.index(), startOffset, endOffset);
    }

    @Override
    public String toString() {
        return topicId + "-" + partition + ": offsets " + startOffset + " to " + (endOffset - 1) + " are absent";
    }
}
