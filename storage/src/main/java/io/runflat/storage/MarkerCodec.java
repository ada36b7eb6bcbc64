package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import java.util.List;

/** The encoding of epoch markers, on disk and between brokers. */
public final class MarkerCodec {
    public static final int MARKER_BYTES = Integer.BYTES + Long.BYTES;

    private MarkerCodec() {}

    public static ByteBuf writeMarkers(ByteBuf output, List<LogPosition> markers) {
        output.writeInt(markers.size());
        markers.forEach(marker -> output.writeInt(marker.epoch()).writeLong(marker.offset()));
        return output;
    }

    /** Appends to {@code markers}, and checks that the list ascends. */
    public static void readMarkers(ByteBuf input, List<LogPosition> markers) {
        for (int count = ElementCounts.readCount(input, MARKER_BYTES); count > 0; count--) {
            LogPosition previous = markers.isEmpty() ? LogPosition.EMPTY : markers.getLast();
            LogPosition marker = new LogPosition(input.readInt(), input.readLong());
            checkFormat(
                    marker.epoch() > previous.epoch() && marker.offset() >= previous.offset(),
                    "Epoch markers are not ascending: previous=%s, marker=%s",
                    previous,
                    marker);
            markers.add(marker);
        }
    }
}
