/**
 * Implements the metadata log on Apache Ratis. Unlike the rest of the controller, this package has its own threads and
 * blocks on disks, so the simulator replaces it. docs/operations/controller-quorum.md describes its behavior.
 *
 * <p>Each entry is synced before it is acknowledged. A snapshot follows every 4,096 entries or 16 MiB. An entry has at
 * most one record per partition, so it is no larger than a snapshot. One entry or snapshot can exceed each heap limit:
 *
 * <pre>
 * holder                                    limit    at the limit
 * the leader's uncommitted entries          4 MiB    changes accumulate in the next entry, and admin requests wait
 * a follower's unapplied committed entries  8 MiB    the leader sends further entries again later
 * the queue to the controller's loop        4 MiB    applying waits
 * applied entries in the Raft log           16 MiB   a snapshot precedes the next entry
 * entries kept for brokers                  16 MiB   a broker that is further behind gets a snapshot
 * older data in transfer to slow brokers    32 MiB   the oldest transfers are closed and start again
 * responses that wait for a commit          16 MiB   THROTTLING_QUOTA_EXCEEDED
 * </pre>
 */
@NullMarked
package io.runflat.controller.raft;

import org.jspecify.annotations.NullMarked;
