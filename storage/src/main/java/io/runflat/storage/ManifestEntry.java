package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;

/**
 * Refers to one object and, through its footer, to the earlier objects of its partition.
 *
 * @param validEndOffset the object's batches from this offset on belong to a discarded history. It is at most the key's
 *     end offset, and below the key's base offset if a rollback has discarded the whole object
 * @param commitTimeMs an upper bound of the cluster time at which the object's last batch was committed
 * @param totalBytes the size of the batches of this object and of all earlier ones, deleted ones included
 * @param maxTimestampMs an upper bound of the timestamps of the objects that this entry stands for: all of them in a
 *     head, and those after the preceding entry in a footer
 */
public record ManifestEntry(
        ObjectKey key,
        long footerPosition,
        int footerBytes,
        int footerChecksum,
        long validEndOffset,
        long commitTimeMs,
        long totalBytes,
        long maxTimestampMs) {
    public static final int SIZE = 80;

    /** Bounds what a reader allocates. */
    public static final int MAX_FOOTER_BYTES = 64 << 20;

    public static ManifestEntry readFrom(ByteBuf input) {
        checkFormat(input.isReadable(SIZE), "Manifest entry is truncated: readableBytes=%s", input.readableBytes());
        ManifestEntry entry = new ManifestEntry(
                new ObjectKey(input.readLong(), input.readInt(), input.readLong(), input.readInt(), input.readLong()),
                input.readLong(),
                input.readInt(),
                input.readInt(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong());
        checkFormat(
                0 <= entry.key.baseOffset()
                        && entry.key.baseOffset() < entry.key.endOffset()
                        && entry.validEndOffset <= entry.key.endOffset()
                        && entry.footerPosition >= 0
                        && 0 < entry.footerBytes
                        && entry.footerBytes <= MAX_FOOTER_BYTES,
                "Manifest entry is invalid: entry=%s",
                entry);
        return entry;
    }

    public ByteBuf writeTo(ByteBuf output) {
        output.writeLong(key.endOffset()).writeInt(key.lastEpoch()).writeLong(key.baseOffset());
        output.writeInt(key.uploaderEpoch()).writeLong(key.objectId());
        output.writeLong(footerPosition).writeInt(footerBytes).writeInt(footerChecksum);
        return output.writeLong(validEndOffset)
                .writeLong(commitTimeMs)
                .writeLong(totalBytes)
                .writeLong(maxTimestampMs);
    }

    /** Whether a rollback has discarded batches that {@link #totalBytes} still counts. */
    public boolean isTruncated() {
        return validEndOffset < key.endOffset();
    }

    public ManifestEntry withValidEnd(long offset) {
        return new ManifestEntry(
                key, footerPosition, footerBytes, footerChecksum, offset, commitTimeMs, totalBytes, maxTimestampMs);
    }

    public ManifestEntry withMaxTimestamp(long timestampMs) {
        return new ManifestEntry(
                key,
                footerPosition,
                footerBytes,
                footerChecksum,
                validEndOffset,
                commitTimeMs,
                totalBytes,
                timestampMs);
    }
}
