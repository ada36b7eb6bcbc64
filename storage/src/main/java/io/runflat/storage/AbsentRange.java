package io.runflat.storage;

/** Committed offsets for which a log has no data, and which a peer can supply. */
public record AbsentRange(OffsetRange range, long estimatedBytes) {}
