package io.runflat.storage.history;

/**
 * Stands for the aborted transactions that start and end between the offsets.
 *
 * @param entryCount an upper bound of the abort batches with records in the range
 */
record Summary(long startOffset, long endOffset, int entryCount) {}
