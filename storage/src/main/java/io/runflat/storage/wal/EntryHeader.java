package io.runflat.storage.wal;

import io.runflat.common.WireTag;
import io.runflat.common.codec.EnumTags;
import java.nio.ByteBuffer;

/**
 * The header of a WAL entry. It never spans frames; the payload may.
 *
 * @param logId identifies one generation of a replica and is never reused
 * @param version counts the log's entries, so that replay skips those that a checkpoint covers
 * @param committedOffset the log's committed offset before the entry
 */
public record EntryHeader(Type type, long logId, long version, long committedOffset) {
    /** Includes the payload length. */
    static final int SIZE = 29;

    private static final EnumTags<Type> TYPE_TAGS = new EnumTags<>(Type.class);

    public enum Type {
        /** Belongs to no log and has no effect. */
        @WireTag(0)
        BARRIER,
        @WireTag(1)
        CREATE,
        @WireTag(2)
        BATCHES,
        @WireTag(3)
        EPOCH_MARKER,
        @WireTag(4)
        TRUNCATE,
        @WireTag(5)
        START_OFFSET,
        @WireTag(6)
        RESET,
        @WireTag(7)
        DELETE,
        /** Replaces the log's damaged ranges and scrub progress. */
        @WireTag(8)
        INTEGRITY,
        /**
         * Adds to the history that the next reset installs. In format version 1, the reset entry contains the history.
         */
        @WireTag(9)
        SNAPSHOT_PIECE,
        /** Installs the received history and leaves the offsets up to its start absent. */
        @WireTag(10)
        SKIP,
        @WireTag(11)
        LOST_RANGE,
        /** Names a synced segment that replaces its offsets, or the hole that an eviction leaves. */
        @WireTag(12)
        REPLACE,
        /** Only in format version 3. Lowers the start offset, and leaves the offsets up to the retained data absent. */
        @WireTag(13)
        LOWER_START,
        /** Replaces the remote head, and raises the start offset to the head's. */
        @WireTag(14)
        REMOTE_HEAD
    }

    /** Leaves {@code input} at the payload length. */
    static EntryHeader decodeHeader(ByteBuffer input) {
        return new EntryHeader(TYPE_TAGS.getConstant(input.get()), input.getLong(), input.getLong(), input.getLong());
    }

    void encodeHeader(ByteBuffer output, int payloadBytes) {
        output.put((byte) TYPE_TAGS.getTag(type))
                .putLong(logId)
                .putLong(version)
                .putLong(committedOffset)
                .putInt(payloadBytes);
    }
}
