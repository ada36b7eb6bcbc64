package io.runflat.storage;

/** A transaction of {@code producerId} whose first batch in a log is at {@code firstOffset}. */
public record OpenTransaction(long producerId, long firstOffset) {}
