package io.runflat.storage.segment;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.wal.WalFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The segments whose copy files lack batches, and the shared files that are kept for them, since those may become
 * readable or be restored. An empty marker file, whose name has the range of those files, makes that durable. Owned by
 * the background loop.
 */
final class IncompleteCopies {
    private static final String SUFFIX_PREFIX = ".needs-";
    private static final Pattern SUFFIX = Pattern.compile(Pattern.quote(SUFFIX_PREFIX) + "(\\d{1,9})-(\\d{1,9})");

    /** Bounds the batches that a copy lacks: their offsets, and their shared files including the last. */
    record Omission(OffsetRange offsets, int firstFileIndex, int lastFileIndex) {
        Omission mergeWith(@Nullable Omission other) {
            return other == null
                    ? this
                    : new Omission(
                            new OffsetRange(
                                    Math.min(offsets.startOffset(), other.offsets.startOffset()),
                                    Math.max(offsets.endOffset(), other.offsets.endOffset())),
                            Math.min(firstFileIndex, other.firstFileIndex),
                            Math.max(lastFileIndex, other.lastFileIndex));
        }

        boolean overlapsExtent(Extent extent) {
            return offsets.startOffset() < extent.endOffset() && extent.startOffset() < offsets.endOffset();
        }
    }

    private record Marker(Path path, Omission omission) {}

    private record Entry(Segment segment, List<Marker> markers) {}

    private final DirectoryContext context;
    private final IntSupplier oldestIndex;
    private final Map<Long, Entry> entriesById = new HashMap<>();

    /** Their segments were deleted before a crash. */
    private final List<Marker> orphanMarkers = new ArrayList<>();

    /** The deletion in index order has passed the files below {@code oldestIndex}. */
    IncompleteCopies(DirectoryContext context, IntSupplier oldestIndex) {
        this.context = context;
        this.oldestIndex = oldestIndex;
    }

    /** Ignores a {@code path} that is no marker. {@code segment} is null if no log uses it. */
    void recoverMarker(Path path, String suffix, @Nullable Segment segment) {
        Matcher matcher = SUFFIX.matcher(suffix);
        if (matcher.matches()) {
            Omission omission = new Omission(
                    new OffsetRange(0, Long.MAX_VALUE),
                    Integer.parseInt(matcher.group(1)),
                    Integer.parseInt(matcher.group(2)));
            (segment == null ? orphanMarkers : getOrCreateMarkers(segment)).add(new Marker(path, omission));
        }
    }

    /** Durable on return. */
    void retainFiles(Segment segment, Omission omission) throws IOException {
        CodeProbes.recordHit("storage.shared_file_retained");
        Path path = SegmentFiles.getPath(
                context, segment, SUFFIX_PREFIX + omission.firstFileIndex() + "-" + omission.lastFileIndex());
        context.fileSystem().openFile(path, FileSystem.OpenMode.BUFFERED).close();
        context.fileSystem().syncDirectory(context.path().resolve(SegmentFiles.DIRECTORY_NAME));
        getOrCreateMarkers(segment).add(new Marker(path, omission));
    }

    void releaseFiles(Segment segment) throws IOException {
        Entry entry = entriesById.remove(segment.id());
        if (entry != null) {
            deleteMarkers(entry.markers());
        }
    }

    void releaseOrphanedFiles() throws IOException {
        deleteMarkers(orphanMarkers);
        orphanMarkers.clear();
    }

    boolean containsSegment(Segment segment) {
        return entriesById.containsKey(segment.id());
    }

    List<Segment> listSegments() {
        return entriesById.values().stream().map(Entry::segment).toList();
    }

    /** Returns whether the copy file may lack a batch of {@code extent}. */
    boolean mayLackBatchOf(Extent extent) {
        Entry entry = entriesById.get(extent.segment().id());
        return entry != null
                && entry.markers().stream().anyMatch(marker -> marker.omission().overlapsExtent(extent));
    }

    boolean isRetained(int fileIndex) {
        return entriesById.values().stream()
                .flatMap(entry -> entry.markers().stream())
                .map(Marker::omission)
                .anyMatch(omission -> omission.firstFileIndex() <= fileIndex && fileIndex <= omission.lastFileIndex());
    }

    private List<Marker> getOrCreateMarkers(Segment segment) {
        return entriesById
                .computeIfAbsent(segment.id(), _ -> new Entry(segment, new ArrayList<>()))
                .markers();
    }

    /** A marker outlives its files, so that a crash cannot leak them. */
    private void deleteMarkers(List<Marker> markers) throws IOException {
        FileSystem fileSystem = context.fileSystem();
        for (Marker marker : markers) {
            int endIndex = Math.min(marker.omission().lastFileIndex() + 1, oldestIndex.getAsInt());
            for (int index = marker.omission().firstFileIndex(); index < endIndex; index++) {
                if (!isRetained(index)) {
                    fileSystem.deleteIfExists(context.path().resolve(WalFile.getSharedPath(index)));
                    context.background().getLoop().recordProgress();
                }
            }
            fileSystem.syncDirectory(context.path().resolve(WalFile.SHARED_DIRECTORY_NAME));
            fileSystem.deleteIfExists(marker.path());
        }
    }
}
