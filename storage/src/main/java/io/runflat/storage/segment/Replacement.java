package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import org.jspecify.annotations.Nullable;

/**
 * A synced segment that replaces its offsets in a log.
 *
 * @param successorId the segment that held the offsets after {@code segment}, if {@code successorEntry} is not null
 * @param successorEntry the last known boundary in that segment at or below the end of {@code segment}
 */
public record Replacement(
        Segment segment, long successorId, @Nullable IndexEntry successorEntry) {
    public static Replacement decodeReplacement(PartitionId partitionId, ByteBuf input, int formatVersion) {
        Segment segment = Segment.decodeSegment(partitionId, input, formatVersion);
        return new Replacement(segment, input.readLong(), input.readBoolean() ? IndexEntry.readFrom(input) : null);
    }

    public ByteBuf encodeReplacement(ByteBuf output) {
        segment.encodeSegment(output);
        output.writeLong(successorId).writeBoolean(successorEntry != null);
        if (successorEntry != null) {
            successorEntry.writeTo(output);
        }
        return output;
    }

    /** Returns the part of {@code extent} above the replaced offsets. */
    public Extent createSuccessor(Extent extent) {
        IndexEntry entry =
                successorEntry != null && successorId == extent.segment().id() ? successorEntry : extent.firstEntry();
        return new Extent(extent.segment(), segment.endOffset(), extent.endOffset(), entry);
    }
}
