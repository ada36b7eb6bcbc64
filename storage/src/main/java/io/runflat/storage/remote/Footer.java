package io.runflat.storage.remote;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.ElementCounts;
import io.runflat.storage.EpochMarkerCodec;
import io.runflat.storage.LostRange;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RemoteUpload;
import io.runflat.storage.file.Checksums;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes one object, and lists the earlier objects of its partition. An object is a header, its chunks and this
 * footer. Whoever refers to an object has the footer's checksum, and the footer has those of the chunks. All are salted
 * with the object's ID, so no part of another object passes for a part of this one.
 *
 * @param startTotalBytes the {@link ManifestEntry#totalBytes} before this object
 * @param links in offset order
 * @param sizeBytes of the encoding
 */
record Footer(
        ObjectKey key,
        long startTotalBytes,
        RemoteUpload.Summary summary,
        List<Chunk> chunks,
        List<Link> links,
        int sizeBytes) {
    /** The magic number with the format version, and the footer's position, size and checksum. */
    static final int HEADER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final long MAGIC = 0x52464F424A000001L;
    private static final int CHUNK_ENTRY_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;
    private static final int LINK_BYTES = ManifestEntry.SIZE + Integer.BYTES + 1;
    private static final int MAX_CHUNK_BYTES = 128 << 20;

    /**
     * Consecutive batches and compressed blocks, or a lost range, which has no bytes. The first batch of an object may
     * start below its first chunk's range, if the log does.
     *
     * @param batchBytes the size after decompression
     */
    record Chunk(
            OffsetRange range,
            long position,
            int storedBytes,
            int batchBytes,
            long maxTimestampMs,
            int checksum,
            @Nullable LostRange lost) {}

    /**
     * A link of level 0 stands for its object. Any other also stands for the objects after the preceding link.
     *
     * @param predecessor of the linked object. It leads to the rest of a group whose last object is damaged
     */
    record Link(ManifestEntry entry, int level, @Nullable ManifestEntry predecessor) {
        Link(ManifestEntry entry, int level) {
            this(entry, level, null);
        }
    }

    /** Returns the index of the chunk that contains {@code offset}. */
    int findChunk(long offset) {
        int low = 0;
        int high = chunks.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (chunks.get(middle).range().endOffset() <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns this object's entry with the totals of its chunks below {@code validEndOffset}. */
    ManifestEntry createEntry(long footerPosition, int footerChecksum, long validEndOffset) {
        long totalBytes = startTotalBytes;
        long maxTimestampMs = Long.MIN_VALUE;
        for (Chunk chunk : chunks) {
            totalBytes += chunk.range().endOffset() <= validEndOffset ? chunk.batchBytes() : 0;
            if (chunk.range().startOffset() < validEndOffset) {
                maxTimestampMs = Math.max(maxTimestampMs, chunk.maxTimestampMs());
            }
        }
        return new ManifestEntry(
                key,
                footerPosition,
                sizeBytes,
                footerChecksum,
                validEndOffset,
                summary.commitTimeMs(),
                totalBytes,
                maxTimestampMs);
    }

    /** Returns the links of the object that follows this one, whose entry is {@code entry}. */
    List<Link> createSuccessorLinks(ManifestEntry entry, int fanOut) {
        List<Link> successors = new ArrayList<>(links);
        Link last = new Link(entry, 0);
        while (successors.size() >= fanOut - 1
                && successors.get(successors.size() - fanOut + 1).level() <= last.level()) {
            // This footer lists the links that the next level replaces.
            List<Link> group = successors.subList(successors.size() - fanOut + 1, successors.size());
            last = new Link(
                    includeTimestamps(last.entry(), group),
                    last.level() + 1,
                    links.getLast().entry());
            group.clear();
        }
        successors.add(last);
        return successors;
    }

    /** Returns {@code entry} with a maximum timestamp that also bounds {@code earlierLinks}. */
    static ManifestEntry includeTimestamps(ManifestEntry entry, List<Link> earlierLinks) {
        return entry.withMaxTimestamp(earlierLinks.stream()
                .mapToLong(link -> link.entry().maxTimestampMs())
                .reduce(entry.maxTimestampMs(), Math::max));
    }

    /** Lets a reader that knows only the key find the footer. */
    static void setHeader(ByteBuf object, ManifestEntry entry) {
        object.slice(0, HEADER_BYTES)
                .clear()
                .writeLong(MAGIC)
                .writeLong(entry.footerPosition())
                .writeInt(entry.footerBytes())
                .writeInt(entry.footerChecksum());
    }

    /** Returns an entry that has only the key and what {@link #setHeader} has stored. */
    static ManifestEntry readHeader(ObjectKey key, ByteBuf header) {
        checkFormat(header.readLong() == MAGIC, "The object's format is unknown");
        ManifestEntry entry =
                new ManifestEntry(key, header.readLong(), header.readInt(), header.readInt(), key.endOffset(), 0, 0, 0);
        checkFormat(
                HEADER_BYTES <= entry.footerPosition()
                        && entry.footerPosition() <= Integer.MAX_VALUE
                        && 0 < entry.footerBytes()
                        && entry.footerBytes() <= ManifestEntry.MAX_FOOTER_BYTES,
                "The object's header is invalid: entry=%s",
                entry);
        return entry;
    }

    static int computeChecksum(ObjectKey key, ByteBuf buffer, int index, int length) {
        return Checksums.computeChecksum(
                key.objectId(), buffer.nioBuffer(index, length).slice(), 0, length);
    }

    static void writeFooter(
            ByteBuf output, long startTotalBytes, RemoteUpload.Summary summary, List<Chunk> chunks, List<Link> links) {
        output.writeLong(MAGIC).writeLong(startTotalBytes);
        output.writeLong(summary.commitTimeMs()).writeLong(summary.logStartOffset());
        EpochMarkerCodec.writeEpochMarkersWithIds(output, summary.markers());
        output.writeInt(chunks.size());
        for (Chunk chunk : chunks) {
            output.writeLong(chunk.range().endOffset())
                    .writeInt(chunk.storedBytes())
                    .writeInt(chunk.batchBytes());
            output.writeLong(chunk.maxTimestampMs()).writeInt(chunk.checksum());
            if (chunk.lost() != null) {
                chunk.lost().writeTo(output);
            }
        }
        output.writeInt(links.size());
        for (Link link : links) {
            link.entry().writeTo(output).writeInt(link.level()).writeBoolean(link.predecessor() != null);
            if (link.predecessor() != null) {
                link.predecessor().writeTo(output);
            }
        }
    }

    /** @throws MalformedDataException unless {@code input} is the footer that {@code entry} refers to */
    static Footer readVerified(ManifestEntry entry, ByteBuf input) {
        int checksum = computeChecksum(entry.key(), input, input.readerIndex(), input.readableBytes());
        checkFormat(checksum == entry.footerChecksum(), "The footer's checksum is wrong");
        return readFooter(entry.key(), input);
    }

    static Footer readFooter(ObjectKey key, ByteBuf input) {
        int sizeBytes = input.readableBytes();
        checkFormat(input.isReadable(4 * Long.BYTES) && input.readLong() == MAGIC, "The footer's format is unknown");
        long startTotalBytes = input.readLong();
        long commitTimeMs = input.readLong();
        long logStartOffset = input.readLong();
        var summary =
                new RemoteUpload.Summary(EpochMarkerCodec.readEpochMarkersWithIds(input), commitTimeMs, logStartOffset);
        return new Footer(key, startTotalBytes, summary, readChunks(key, input), readLinks(key, input), sizeBytes);
    }

    private static List<Chunk> readChunks(ObjectKey key, ByteBuf input) {
        List<Chunk> chunks = new ArrayList<>();
        long offset = key.baseOffset();
        long position = HEADER_BYTES;
        for (int count = ElementCounts.readCount(input, CHUNK_ENTRY_BYTES); count > 0; count--) {
            checkFormat(input.isReadable(CHUNK_ENTRY_BYTES), "The chunk index is truncated");
            OffsetRange range = new OffsetRange(offset, input.readLong());
            int storedBytes = input.readInt();
            Chunk chunk = new Chunk(
                    range,
                    position,
                    storedBytes,
                    input.readInt(),
                    input.readLong(),
                    input.readInt(),
                    storedBytes == 0 ? LostRange.readFrom(input) : null);
            checkFormat(
                    offset < range.endOffset()
                            && storedBytes >= 0
                            && chunk.batchBytes() >= 0
                            && Math.max(storedBytes, chunk.batchBytes()) <= MAX_CHUNK_BYTES,
                    "A chunk is invalid: chunk=%s",
                    chunk);
            chunks.add(chunk);
            offset = range.endOffset();
            position += storedBytes;
        }
        checkFormat(offset == key.endOffset(), "The chunks end at offset %s instead of %s", offset, key.endOffset());
        return List.copyOf(chunks);
    }

    /** Each link starts below its footer's object, so following links ends. */
    private static List<Link> readLinks(ObjectKey key, ByteBuf input) {
        List<Link> links = new ArrayList<>();
        long offset = 0;
        for (int count = ElementCounts.readCount(input, LINK_BYTES); count > 0; count--) {
            checkFormat(input.isReadable(LINK_BYTES), "The manifest is truncated");
            ManifestEntry entry = ManifestEntry.readFrom(input);
            checkFormat(
                    Math.max(offset, entry.key().baseOffset()) < entry.validEndOffset()
                            && entry.validEndOffset() <= key.baseOffset(),
                    "A manifest entry is out of order: entry=%s",
                    entry);
            Link link = new Link(entry, input.readInt(), input.readBoolean() ? ManifestEntry.readFrom(input) : null);
            checkFormat(
                    link.predecessor() == null
                            || link.predecessor().key().baseOffset()
                                    < entry.key().baseOffset(),
                    "A predecessor is out of order: link=%s",
                    link);
            links.add(link);
            offset = entry.validEndOffset();
        }
        return List.copyOf(links);
    }
}
