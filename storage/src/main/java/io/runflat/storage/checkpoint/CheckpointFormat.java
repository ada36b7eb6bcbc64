package io.runflat.storage.checkpoint;

/**
 * A checkpoint is a sequence of records: length, checksum, type and body. It has a header, then for each log its
 * unflushed runs, its history pieces and its state, then the summary. The checksum is salted with the record's position
 * and type.
 */
final class CheckpointFormat {
    static final String FILE_NAME = "checkpoint";
    static final int MAGIC = 0x52464350; // "RFCP"
    static final int RECORD_HEADER_SIZE = 9;

    static final byte HEADER = 1;
    static final byte BATCHES = 2;

    /** The number of preceding runs that belong to the log, and its state in format version 1. */
    static final byte VERSION_1_LOG = 3;

    static final byte SUMMARY = 4;

    /** Like {@link #LOG}, in format version 2. */
    static final byte VERSION_2_LOG = 5;

    /** Like {@link #HISTORY}, in format version 2 or 3. */
    static final byte VERSION_3_HISTORY = 6;
    /** Like {@link #RECEIVED_HISTORY}, in format version 2 or 3. */
    static final byte VERSION_3_RECEIVED_HISTORY = 7;
    /** Like {@link #LOG}, in format version 3. */
    static final byte VERSION_3_LOG = 8;

    /** Like {@link #HISTORY}, in format version 4. */
    static final byte VERSION_4_HISTORY = 60;
    /** Like {@link #RECEIVED_HISTORY}, in format version 4. */
    static final byte VERSION_4_RECEIVED_HISTORY = 61;
    /** Like {@link #LOG}, in format version 4. */
    static final byte VERSION_4_LOG = 62;

    // These types imply format version 5, so that a damaged header record loses no log.
    static final byte HISTORY = 70;
    /** A piece of the snapshot that the log is receiving. */
    static final byte RECEIVED_HISTORY = 71;
    /** The number of preceding records that belong to the log, and its state. */
    static final byte LOG = 72;

    private CheckpointFormat() {}

    static long computeSalt(long position, byte type) {
        return position << Byte.SIZE | Byte.toUnsignedInt(type);
    }
}
