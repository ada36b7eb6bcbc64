package io.runflat.storage.wal;

import io.runflat.common.MalformedDataException;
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

    private static final Type[] TYPES = Type.values();

    /** The ordinal is the code on disk. */
    public enum Type {
        /** Belongs to no log and has no effect. */
        BARRIER,
        CREATE,
        BATCHES,
        EPOCH_MARKER,
        TRUNCATE,
        START_OFFSET,
        RESET,
        DELETE,
        /** Replaces the log's damaged ranges and scrub progress. */
        INTEGRITY,
        /**
         * Adds to the history that the next reset installs. In format version 1, the reset entry contains the history.
         */
        SNAPSHOT_PIECE,
        /** Installs the received history and leaves the offsets up to its start absent. */
        SKIP,
        LOST_RANGE,
        /** Names a synced segment that replaces its offsets. */
        REPLACE,
        /** Since format version 3. Lowers the start offset, and leaves the offsets up to the retained data absent. */
        LOWER_START
    }

    /** Leaves {@code input} at the payload length. */
    static EntryHeader decodeHeader(ByteBuffer input) {
        int code = input.get();
        if (code < 0 || code >= TYPES.length) {
            throw new MalformedDataException("Unknown WAL entry type " + code);
        }
        return new EntryHeader(TYPES[code], input.getLong(), input.getLong(), input.getLong());
    }

    void encodeHeader(ByteBuffer output, int payloadBytes) {
        output.put((byte) type.ordinal())
                .putLong(logId)
                .putLong(version)
                .putLong(committedOffset)
                .putInt(payloadBytes);
    }
}
