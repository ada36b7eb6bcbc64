package io.runflat.storage.history;

/** The batches of {@code producerId} from {@code firstOffset} to the abort batch at {@code controlOffset}. */
record AbortedTransaction(long producerId, long firstOffset, long controlOffset) {}
