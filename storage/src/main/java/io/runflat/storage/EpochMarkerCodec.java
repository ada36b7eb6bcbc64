package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import java.util.ArrayList;
import java.util.List;

/** The encoding of epoch markers, on disk and between brokers. */
public final class EpochMarkerCodec {
    public static final int MARKER_BYTES = Integer.BYTES + Long.BYTES;

    private EpochMarkerCodec() {}

    public static ByteBuf writeEpochMarkers(ByteBuf output, List<EpochMarker> markers) {
        output.writeInt(markers.size());
        markers.forEach(marker -> output.writeInt(marker.epoch()).writeLong(marker.offset()));
        return output;
    }

    /** Appends to {@code markers}, and checks that the list ascends. */
    public static void readEpochMarkers(ByteBuf input, List<EpochMarker> markers) {
        for (int count = ElementCounts.readCount(input, MARKER_BYTES); count > 0; count--) {
            LogPosition previous =
                    markers.isEmpty() ? LogPosition.EMPTY : markers.getLast().getPosition();
            LogPosition marker = new LogPosition(input.readInt(), input.readLong());
            checkFormat(
                    marker.epoch() > previous.epoch() && marker.offset() >= previous.offset(),
                    "Epoch markers are not ascending: previous=%s, marker=%s",
                    previous,
                    marker);
            markers.add(new EpochMarker(marker.epoch(), marker.offset(), EpochMarker.UNKNOWN_ID));
        }
    }

    /** The IDs are separate from their markers, because versions 1 and 2 have none. */
    public static ByteBuf writeIds(ByteBuf output, List<EpochMarker> markers) {
        markers.forEach(marker -> output.writeLong(marker.id()));
        return output;
    }

    /** Sets the ID of each element of {@code markers}. */
    public static void readIds(ByteBuf input, List<EpochMarker> markers) {
        checkFormat(
                input.readableBytes() / Long.BYTES >= markers.size(),
                "Marker IDs are truncated: readableBytes=%s, markerCount=%s",
                input.readableBytes(),
                markers.size());
        markers.replaceAll(marker -> new EpochMarker(marker.epoch(), marker.offset(), input.readLong()));
    }

    public static ByteBuf writeEpochMarkersWithIds(ByteBuf output, List<EpochMarker> markers) {
        return writeIds(writeEpochMarkers(output, markers), markers);
    }

    public static List<EpochMarker> readEpochMarkersWithIds(ByteBuf input) {
        List<EpochMarker> markers = new ArrayList<>();
        readEpochMarkers(input, markers);
        readIds(input, markers);
        return List.copyOf(markers);
    }
}
