package io.runflat.transport;

import java.util.OptionalInt;

/** An inclusive range of versions of the internal protocol. Versions start at 1. */
public record ProtocolVersions(int lowest, int highest) {
    /** Snapshot pieces have storage format 4 instead of 3. */
    public static final int SNAPSHOT_FORMAT_4 = 4;

    /** A leader reports the commit of a forwarded batch, and accepts the order of rejected ones. */
    public static final int ACKNOWLEDGED_FORWARDING = 4;

    /** Snapshot pieces have storage format 5. */
    public static final int SNAPSHOT_FORMAT_5 = 5;

    /** A follower reports whether it has disk space for new records. */
    public static final int APPEND_SPACE = 5;

    /** A forwarded batch has its ingress epoch, a handover has a preparation, and a leader inherits its fences. */
    public static final int INGRESS_EPOCHS = 5;

    /** A release that changes a message raises {@code highest}, and keeps the previous release's in the range. */
    public static final ProtocolVersions SUPPORTED = new ProtocolVersions(3, 5);

    public boolean contains(int version) {
        return lowest <= version && version <= highest;
    }

    public OptionalInt findHighestCommon(ProtocolVersions other) {
        int version = Math.min(highest, other.highest);
        return contains(version) && other.contains(version) ? OptionalInt.of(version) : OptionalInt.empty();
    }

    @Override
    public String toString() {
        return lowest + " to " + highest;
    }
}
