package io.runflat.common;

/**
 * The end of a log prefix: the epoch of its last marker and the offset after its last record.
 *
 * <p>An epoch marker takes no offset: it moves the position from {@code (previous, offset)} to {@code (epoch, offset)}.
 * Two logs that contain the same position are identical up to it.
 */
public record LogPosition(int epoch, long offset) implements Comparable<LogPosition> {
    public static final int NO_EPOCH = -1;
    public static final LogPosition EMPTY = new LogPosition(NO_EPOCH, 0);

    @Override
    public int compareTo(LogPosition other) {
        int order = Integer.compare(epoch, other.epoch);
        return order != 0 ? order : Long.compare(offset, other.offset);
    }

    @Override
    public String toString() {
        return "(epoch " + epoch + ", offset " + offset + ")";
    }
}
