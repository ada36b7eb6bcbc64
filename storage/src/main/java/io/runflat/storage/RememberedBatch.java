package io.runflat.storage;

/**
 * The result that a batch of an idempotent producer got.
 *
 * @param logAppendTimeMs -1 if the batch has none, or if it was recorded by release 0.2.0 or earlier
 */
public record RememberedBatch(long baseOffset, long logAppendTimeMs) {}
