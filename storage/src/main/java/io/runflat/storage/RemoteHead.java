package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;

/**
 * All that a replica stores about its partition's objects. Each offset from {@code logStartOffset} to
 * {@link #getEndOffset} can be read through {@code entry}, unless the metadata has deleted it.
 *
 * @param lastMarker starts the epoch of the last offset
 * @param logStartOffset the uploader's
 */
public record RemoteHead(ManifestEntry entry, EpochMarker lastMarker, long logStartOffset) {
    public static final int SIZE = ManifestEntry.SIZE + Integer.BYTES + 3 * Long.BYTES;

    public static RemoteHead readFrom(ByteBuf input) {
        checkFormat(input.isReadable(SIZE), "Remote head is truncated: readableBytes=%s", input.readableBytes());
        return new RemoteHead(
                ManifestEntry.readFrom(input),
                new EpochMarker(input.readInt(), input.readLong(), input.readLong()),
                input.readLong());
    }

    public ByteBuf writeTo(ByteBuf output) {
        entry.writeTo(output).writeInt(lastMarker.epoch()).writeLong(lastMarker.offset());
        return output.writeLong(lastMarker.id()).writeLong(logStartOffset);
    }

    public long getEndOffset() {
        return entry.validEndOffset();
    }

    public LogPosition getEndPosition() {
        return new LogPosition(lastMarker.epoch(), getEndOffset());
    }

    /** Returns this head after a rollback to {@code endOffset}, whose last offset is in the epoch of {@code marker}. */
    public RemoteHead truncateTo(long endOffset, EpochMarker marker) {
        return new RemoteHead(entry.withValidEnd(endOffset), marker, logStartOffset);
    }
}
