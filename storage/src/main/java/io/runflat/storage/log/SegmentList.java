package io.runflat.storage.log;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.storage.LogConfig;
import io.runflat.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The consecutive segments of one log. */
final class SegmentList {
    private final List<Segment> segments = new ArrayList<>();
    private long batchBytes;

    /** False after a restart: beyond its checkpointed end, the last file and its index may hold obsolete data. */
    private boolean lastIsAppendable;

    List<Segment> getSegments() {
        return Collections.unmodifiableList(segments);
    }

    long getBatchBytes() {
        return batchBytes;
    }

    /** Returns the first segment that ends above {@code offset}. */
    @Nullable
    Segment findSegment(long offset) {
        int low = 0;
        int high = segments.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (segments.get(middle).endOffset() <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < segments.size() ? segments.get(low) : null;
    }

    boolean containsSegment(Segment segment) {
        Segment retained = findSegment(segment.baseOffset());
        return retained != null && retained.id() == segment.id();
    }

    /** Returns null if the next batch, of {@code batchSizeBytes}, starts a new segment. */
    @Nullable
    Segment findAppendableSegment(LogConfig config, int batchSizeBytes, long wallClockMs) {
        if (!lastIsAppendable || segments.isEmpty()) {
            return null;
        }
        Segment last = segments.getLast();
        boolean hasSpace = batchSizeBytes <= config.segmentBytes() - last.batchBytes();
        return hasSpace && Math.abs(wallClockMs - last.createdMs()) < config.segmentMs() ? last : null;
    }

    /** Adds {@code segment}, or replaces its earlier description. */
    void putLast(Segment segment) {
        if (!segments.isEmpty() && segments.getLast().baseOffset() == segment.baseOffset()) {
            batchBytes -= segments.removeLast().batchBytes();
        }
        long endOffset =
                segments.isEmpty() ? segment.baseOffset() : segments.getLast().endOffset();
        checkState(
                segment.baseOffset() == endOffset, "Segment does not follow the last", segment.baseOffset(), endOffset);
        segments.add(segment);
        batchBytes += segment.batchBytes();
        lastIsAppendable = true;
    }

    /** Removes and returns the segments that end at or below {@code offset}. */
    List<Segment> removeBelow(long offset) {
        int count = 0;
        while (count < segments.size() && segments.get(count).endOffset() <= offset) {
            batchBytes -= segments.get(count++).batchBytes();
        }
        List<Segment> removed = List.copyOf(segments.subList(0, count));
        segments.subList(0, count).clear();
        return removed;
    }

    /** Records that all batches of the segments were committed by {@code timeMs}. */
    void limitWriteTimes(long timeMs) {
        segments.replaceAll(segment -> segment.writeTimeMs() > timeMs ? segment.withWriteTimeMs(timeMs) : segment);
    }

    /** Returns the end of the segments that retention deletes, or 0. */
    long findExpiredEnd(LogConfig config, long logSizeBytes, RetentionTimes times) {
        long endOffset = 0;
        long remainingBytes = logSizeBytes;
        for (Segment segment : segments) {
            remainingBytes -= segment.batchBytes();
            boolean exceedsSize =
                    config.retentionBytes() != LogConfig.UNLIMITED && remainingBytes >= config.retentionBytes();
            if (!exceedsSize && !times.isExpired(segment, config.retentionMs())) {
                break;
            }
            endOffset = segment.endOffset();
        }
        return endOffset;
    }

    void encodeSegments(ByteBuf output) {
        output.writeInt(segments.size());
        segments.forEach(segment -> segment.encodeSegment(output));
    }

    void decodeSegments(PartitionId partitionId, ByteBuf input) {
        for (int count = input.readInt(); count > 0; count--) {
            putLast(Segment.decodeSegment(partitionId, input));
        }
        lastIsAppendable = false;
    }
}
