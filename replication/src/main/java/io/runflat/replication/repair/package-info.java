/**
 * Replaces corrupt and absent ranges of a log with data from other replicas. Owned by the shard's event loop.
 *
 * <p>A replica asks complete ISR members first, and moves to the next peer when one lacks the data, rejects the
 * connection or does not respond for 2 s. A range is lost once every replica has responded that it has no good copy.
 * Replicas keep requesting a lost range, so they copy a segment that an operator restores on any of them. A follower
 * that catches up gets the lost range with the producer sequences that the leader has for it, so that retries and later
 * batches are recognized after a failover.
 */
@NullMarked
package io.runflat.replication.repair;

import org.jspecify.annotations.NullMarked;
