package io.runflat.cli.operator;

import io.runflat.common.PartitionId;

/** Offsets whose batches fail verification. {@code endOffset} is exclusive. */
record CorruptRange(String topicId, int partition, long startOffset, long endOffset) {
    CorruptRange(PartitionId id, long startOffset, long endOffset) {
        this(DirectoryOptions.formatTopicId(id.topicId()), id.index(), startOffset, endOffset);
    }

    @Override
    public String toString() {
        return topicId + "-" + partition + ": offsets " + startOffset + " to " + (endOffset - 1) + " are corrupt";
    }
}
