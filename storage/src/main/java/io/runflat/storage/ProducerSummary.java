package io.runflat.storage;

/**
 * A producer's last batch in a log.
 *
 * @param appendTimeMs the monotonic time at which this replica appended it
 */
public record ProducerSummary(long producerId, short epoch, int lastSequence, long appendTimeMs) {}
