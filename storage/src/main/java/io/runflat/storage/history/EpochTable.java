package io.runflat.storage.history;

import io.runflat.common.LogPosition;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The epoch markers of a log. Owned by one thread; {@link #createCopy} is cheap and may go to another. */
public final class EpochTable implements EpochHistory {
    /**
     * A replica that missed a forced election needs the leader's deleted epochs to find the records that were
     * discarded.
     */
    public static final int RETAINED_DELETED_EPOCH_COUNT = 64;

    private final EndOffsetSource log;

    /** Each epoch with its start offset, ascending. Immutable: a change replaces the list. */
    private List<EpochMarker> markers = List.of();

    private int endEpoch = LogPosition.NO_EPOCH;

    /** Supplies the end of the last epoch. */
    @FunctionalInterface
    public interface EndOffsetSource {
        long getEndOffset();
    }

    public EpochTable(EndOffsetSource log) {
        this.log = log;
    }

    public EpochTable createCopy() {
        long endOffset = log.getEndOffset();
        EpochTable copy = new EpochTable(() -> endOffset);
        copy.markers = markers;
        copy.endEpoch = endEpoch;
        return copy;
    }

    public int getEndEpoch() {
        return endEpoch;
    }

    /** Returns 0 if there is no marker at or above {@code epoch}. */
    public long findEpochStartOffset(int epoch) {
        if (epoch == endEpoch && !markers.isEmpty()) {
            return markers.getLast().offset();
        }
        LogPosition marker = findNextEpochMarker(epoch - 1);
        return marker == null ? 0 : marker.offset();
    }

    @Override
    public @Nullable LogPosition findEpochEnd(int epoch) {
        int count = countLeadingEpochMarkers(marker -> marker.epoch() <= epoch);
        if (count == 0) {
            return null;
        }
        long endOffset = count == markers.size()
                ? log.getEndOffset()
                : markers.get(count).offset();
        return new LogPosition(markers.get(count - 1).epoch(), endOffset);
    }

    @Override
    public @Nullable LogPosition findNextEpochMarker(int epoch) {
        if (epoch >= endEpoch) {
            return null;
        }
        int count = countLeadingEpochMarkers(marker -> marker.epoch() <= epoch);
        return count == markers.size() ? null : markers.get(count).getPosition();
    }

    @Override
    public int findEpochOfOffset(long offset) {
        int count = countLeadingEpochMarkers(marker -> marker.offset() <= offset);
        return count == 0 ? LogPosition.NO_EPOCH : markers.get(count - 1).epoch();
    }

    /** Returns {@link EpochMarker#UNKNOWN_ID} if {@code epoch} has no marker. */
    public long findEpochMarkerId(int epoch) {
        EpochMarker marker = findEpochMarker(epoch);
        return marker == null ? EpochMarker.UNKNOWN_ID : marker.id();
    }

    /** See {@link io.runflat.storage.PartitionLog#findConflictingEpochMarker}. */
    public @Nullable EpochMarker findConflictingEpochMarker(List<EpochMarker> peerMarkers) {
        for (EpochMarker peerMarker : peerMarkers) {
            EpochMarker marker = findEpochMarker(peerMarker.epoch());
            if (marker != null
                    && (!marker.matchesId(peerMarker.id())
                            || startsAfterOffset(marker, markers, peerMarker.offset())
                            || startsAfterOffset(peerMarker, peerMarkers, marker.offset()))) {
                return marker.offset() < peerMarker.offset() ? marker : peerMarker;
            }
        }
        return null;
    }

    /**
     * The epoch of the first of {@code logMarkers} may start earlier, because a snapshot can put that marker at the log
     * start.
     */
    private static boolean startsAfterOffset(EpochMarker marker, List<EpochMarker> logMarkers, long offset) {
        return marker.offset() > offset && !marker.equals(logMarkers.getFirst());
    }

    private @Nullable EpochMarker findEpochMarker(int epoch) {
        int index = countLeadingEpochMarkers(marker -> marker.epoch() < epoch);
        return index < markers.size() && markers.get(index).epoch() == epoch ? markers.get(index) : null;
    }

    public void appendEpochMarker(int epoch, long offset, long markerId) {
        List<EpochMarker> extended = new ArrayList<>(markers);
        extended.add(new EpochMarker(epoch, offset, markerId));
        replaceEpochMarkers(extended);
    }

    /** Restores the removed markers from those of a log that continues this one. */
    public void prependEpochMarkers(List<EpochMarker> sourceMarkers) {
        // The first marker is replaced too, because a snapshot may have put it at the log start.
        int firstEpoch =
                markers.isEmpty() ? LogPosition.NO_EPOCH : markers.getFirst().epoch();
        List<EpochMarker> extended = new ArrayList<>(sourceMarkers);
        extended.removeIf(marker -> marker.epoch() > firstEpoch);
        int lastSourceEpoch =
                extended.isEmpty() ? LogPosition.NO_EPOCH : extended.getLast().epoch();
        markers.stream().filter(marker -> marker.epoch() > lastSourceEpoch).forEach(extended::add);
        replaceEpochMarkers(extended);
    }

    public void removeEpochsAbove(int epoch) {
        replaceEpochMarkers(markers.subList(0, countLeadingEpochMarkers(marker -> marker.epoch() <= epoch)));
    }

    /** Keeps the last {@link #RETAINED_DELETED_EPOCH_COUNT} of them. */
    public void removeEpochsEndingBelow(long offset) {
        int count = countLeadingEpochMarkers(marker -> marker.offset() < offset) - RETAINED_DELETED_EPOCH_COUNT;
        if (count > 1) {
            replaceEpochMarkers(markers.subList(count - 1, markers.size()));
        }
    }

    /** Returns the markers that start at or below {@code maxOffset}. The list is immutable. */
    public List<EpochMarker> listEpochMarkers(long maxOffset) {
        return markers.subList(0, countLeadingEpochMarkers(marker -> marker.offset() <= maxOffset));
    }

    /** Returns the markers of the epochs that overlap {@code range}. The list is immutable. */
    public List<EpochMarker> listEpochMarkers(OffsetRange range) {
        int startIndex = Math.max(0, countLeadingEpochMarkers(marker -> marker.offset() <= range.startOffset()) - 1);
        int endIndex = countLeadingEpochMarkers(marker -> marker.offset() < range.endOffset());
        return markers.subList(startIndex, Math.max(startIndex, endIndex));
    }

    void replaceEpochMarkers(List<EpochMarker> replacement) {
        markers = List.copyOf(replacement);
        endEpoch = markers.isEmpty() ? LogPosition.NO_EPOCH : markers.getLast().epoch();
    }

    /** Binary search: {@code condition} holds for a prefix of the markers. */
    private int countLeadingEpochMarkers(Predicate<EpochMarker> condition) {
        int low = 0;
        int high = markers.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(markers.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
