package io.runflat.storage.segment;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The segments that refer to small batches and have no copy file, and when each was last read. The background loop adds
 * and removes them. Thread-safe.
 */
public final class UnsortedSegments {
    private final Map<Long, Segment> segmentsById = new ConcurrentHashMap<>();
    private final Map<Long, Long> readTimesMsById = new ConcurrentHashMap<>();
    private final AtomicLong sizeBytes = new AtomicLong();

    UnsortedSegments() {}

    public boolean containsSegment(Segment segment) {
        return segmentsById.containsKey(segment.id());
    }

    /** The size of the referenced batches. */
    public long getSizeBytes() {
        return sizeBytes.get();
    }

    void addSegment(Segment segment) {
        removeSegment(segment);
        segmentsById.put(segment.id(), segment);
        sizeBytes.addAndGet(segment.sharedBytes());
    }

    void removeSegment(Segment segment) {
        Segment removed = segmentsById.remove(segment.id());
        sizeBytes.addAndGet(removed == null ? 0 : -removed.sharedBytes());
    }

    void recordRead(Segment segment, long nowMs) {
        if (containsSegment(segment)) {
            readTimesMsById.put(segment.id(), nowMs);
        }
    }

    /** Returns the latest descriptions. */
    List<Segment> listSegments() {
        return List.copyOf(segmentsById.values());
    }

    /** Returns the latest descriptions of the segments with a read since {@code timeMs}, and forgets older reads. */
    List<Segment> listSegmentsReadSince(long timeMs) {
        readTimesMsById
                .entrySet()
                .removeIf(read -> read.getValue() < timeMs || !segmentsById.containsKey(read.getKey()));
        return readTimesMsById.keySet().stream()
                .map(segmentsById::get)
                .filter(Objects::nonNull)
                .toList();
    }
}
