/**
 * Log compaction. Each replica compacts its own log; see docs/concepts/compaction.md.
 *
 * <h2>A pass</h2>
 *
 * <p>Each replica compacts its own log, and replaces a range only under a lease from after the pass began, which
 * confirms the topic's settings.
 *
 * <p>A pass maps each key of the uncompacted ranges to its last offset until the map is full, and then rewrites the
 * ranges in offset order, merging small ones. Each new segment replaces its range atomically. A batch keeps its offset
 * range and producer fields, and emptied batches become a gap batch. Fetch omits gap batches, and the connection's next
 * request for the same offset continues after them. It returns one only if no record follows the gap, or if the session
 * cache is full and the response has no records.
 *
 * <p>A rewritten batch uses its codec's default settings. If it has then doubled, or grown to over 1 MiB, it is
 * compressed again with larger windows and levels up to 9, except for gzip. Fewer records or a lower level than the
 * producer's can compress worse, so it may still exceed {@code max.message.bytes}.
 *
 * <p>In a log above {@code retention.bytes}, a pass also starts once a quarter of that limit is uncompacted. For that,
 * a partly compacted segment counts as uncompacted. A segment ends at {@code segment.bytes} or a quarter of the
 * directory's reserve, whichever is less, after a third of {@code max.compaction.lag.ms}, and at a restart.
 *
 * <p>A pass aborts on a full or stalled disk, and when a repair replaces its input. It is retried with a backoff. A
 * pass in a degraded directory aborts as soon as a log of a healthy or full one is due. That directory is then
 * compacted again only once it is no longer degraded.
 *
 * <h2>Absent ranges</h2>
 *
 * <p>Backfill pauses on a nearly full directory, and the records in or after an absent range may be the ones that would
 * free it:
 *
 * <ul>
 *   <li>While the backfill lacks space, a pass reads the keys of an absent range from an admitted peer and stores none
 *       of its records. The dirty ratio does not apply. {@code min.compaction.lag.ms} applies to each absent range,
 *       from the time of its skip.
 *   <li>A full follower outside the ISR skips to the high watermark once a minute, so the records that it has missed
 *       become an absent range.
 * </ul>
 *
 * <p>Tombstones in or after the range stay until it is backfilled. No key is applied across a lost range.
 *
 * <h2>Tombstones</h2>
 *
 * <p>Removing a superseded record is safe on any mix of copies. Removing a tombstone is not: an older copy of an
 * earlier range would bring the key back. So each range stores two offsets, which travel with its copies.
 *
 * <ul>
 *   <li>The clean offset: if a key's last record is below it, the range has no other record of that key.
 *   <li>The purge offset: the range may lack the tombstones below it.
 * </ul>
 *
 * <p>{@code spec/compaction.pml} has a counterexample for each of the first five rules:
 *
 * <ul>
 *   <li>Before a purge, ask every replica how far it has been clean for {@code delete.retention.ms}. The question makes
 *       it compact that far. Otherwise a consumer reads a value from one replica, and misses its tombstone on the next.
 *   <li>A replica counts as clean only once the controller has a witness from after its pass. Otherwise a rollback that
 *       is not recognized restores the value.
 *   <li>Apply keys only across consecutive, intact ranges, held or read from a peer. Otherwise a range counts as clean
 *       of a tombstone that the pass never saw.
 *   <li>Refuse a copy that is not clean up to the purge offset of a later range. Otherwise a repair restores the value.
 *   <li>Refuse a purged copy, also for its keys, until the earlier ranges are clean. Otherwise backfill or a pass
 *       leaves the value without its tombstone.
 *   <li>The leader sends its purge offset to each new follower. Ranges that are not clean up to it are stale. Otherwise
 *       a log that missed a purge serves the value.
 *   <li>An old disk, or a replica that is added again, is stale up to the leader's clean offset, and is admitted only
 *       once that is repaired. Otherwise it serves the value if another follower has purged before the leader, or after
 *       it wins an election.
 *   <li>Such a replica supplies a peer only with offsets that every admitted replica lacks. Otherwise a backfill copies
 *       the value, and a consumer misses its tombstone on a replica that has purged.
 *   <li>A follower skips compacted offsets and backfills them. Otherwise it gets neither the two offsets nor the
 *       producer history.
 * </ul>
 *
 * <p>An abort batch is treated as a tombstone, and its removal also removes its entry from the replica's index of
 * aborts. A range that is not clean up to that entry is stale, and no pass reads it. A commit batch stays if it ends
 * the log.
 */
@NullMarked
package io.runflat.replication.compaction;

import org.jspecify.annotations.NullMarked;
