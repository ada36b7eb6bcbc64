package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * The start and the epoch markers of a log, for a replica that has missed a forced election.
 *
 * @param firstBatchOffset a batch boundary at or below {@code startOffset}
 * @param contiguousEndOffset the first absent offset, or the end offset
 */
public record LogOutline(long startOffset, long firstBatchOffset, long contiguousEndOffset, List<LogPosition> markers) {
    public static LogOutline readFrom(ByteBuf input) {
        checkFormat(
                input.isReadable(3 * Long.BYTES), "Log outline is too short: readableBytes=%s", input.readableBytes());
        long startOffset = input.readLong();
        long firstBatchOffset = input.readLong();
        long contiguousEndOffset = input.readLong();
        checkFormat(
                0 <= firstBatchOffset && firstBatchOffset <= startOffset,
                "Log outline has an invalid first batch offset: firstBatchOffset=%s, startOffset=%s",
                firstBatchOffset,
                startOffset);
        List<LogPosition> markers = new ArrayList<>();
        MarkerCodec.readMarkers(input, markers);
        return new LogOutline(startOffset, firstBatchOffset, contiguousEndOffset, List.copyOf(markers));
    }

    public ByteBuf writeTo(ByteBuf output) {
        output.writeLong(startOffset).writeLong(firstBatchOffset).writeLong(contiguousEndOffset);
        return MarkerCodec.writeMarkers(output, markers);
    }
}
