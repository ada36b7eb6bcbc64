package io.runflat.storage.segment;

import java.util.Comparator;

/** The bytes of one referenced batch in a shared file. */
record SharedRange(int fileIndex, long position, int sizeBytes) {
    static final Comparator<SharedRange> WRITE_ORDER =
            Comparator.comparingInt(SharedRange::fileIndex).thenComparingLong(SharedRange::position);

    long getEndPosition() {
        return position + sizeBytes;
    }
}
