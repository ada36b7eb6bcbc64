package io.runflat.storage;

/** What the data of a {@link RangeData.Records} may contain. A {@link RangeWriter} accepts both. */
public enum RangeEncoding {
    /** Only record batches. */
    BATCHES,
    /** Also the compressed blocks of segments, as they are stored. */
    STORED
}
