/**
 * The wire format between followers and leaders.
 *
 * <p>A follower shard holds one connection with each leader shard. A connection multiplexes one stream per partition.
 * Each message is a header and any number of entries, so its cost follows the partitions that changed.
 *
 * <h2>Connections</h2>
 *
 * <p>A follower shard holds one live and, when needed, one catch-up connection to each leader shard, and a third for
 * throttled replicas. It subscribes to a partition with its log end, grants byte credit, and reports both positions.
 * The leader pushes data as it arrives, with one message for all partitions that changed. From cluster version 4, the
 * live connections of a follower's shards share one socket to each leader. On a slow link or disk, messages and reports
 * are coalesced for up to 4 ms.
 *
 * <ul>
 *   <li>On the live connection, a batch above 2 MiB is sent in fragments of 256 KiB between the data of other
 *       partitions. One such batch is in transit, with at most 1 MiB unacknowledged. Meanwhile a follower that responds
 *       has 4 times the lag timeout, at most 5 s.
 *   <li>A follower outside the ISR uses the catch-up connection until it reaches the log end or skips to the high
 *       watermark. It returns credit there as its directory's background budget allows. The leader serves the smallest
 *       backlog first. The follower takes no data while its directory is unhealthy, unless the partition needs it for k
 *       copies.
 * </ul>
 */
@NullMarked
package io.runflat.replication.protocol;

import org.jspecify.annotations.NullMarked;
