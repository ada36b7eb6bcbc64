/**
 * The leader role: appends, the high watermark, ISR proposals and the streams to followers. Owned by the shard's event
 * loop.
 *
 * <h2>Timeouts</h2>
 *
 * <p>Here k is {@code min.insync.replicas}.
 *
 * <ul>
 *   <li>A replication connection receives no byte for 5 s at the follower, or 10 s at the leader: it is closed. The
 *       bytes of an incomplete message count, so a batch may take longer than that on the link.
 *   <li>A follower leaves data unacknowledged for 1 s plus 8 times its usual delay, or 750 ms less without quorum
 *       commit: the leader proposes its removal, if k members remain or it must skip. Time during which the leader
 *       itself did not run is not counted. If the follower's whole connection has been silent for that long, neither a
 *       partition's next append nor its next election starts a new timeout. A follower of a new partition has 10 s to
 *       subscribe while that has no record.
 *   <li>A removed follower catches up: it is readmitted at once if it left under quorum commit. Otherwise after 0.5 s,
 *       doubling up to 16 s if it keeps lagging, or at once if too few members are in sync and in as good a condition.
 *       Falling behind again restarts that delay.
 *   <li>The controller asks for a handover: the leader holds new appends that have no producer ID, waits for the
 *       earlier ones to commit, and proposes the move. Idempotent appends continue, because the next leader recognizes
 *       their retries. At the election, held and uncommitted appends are refused with the new leader as a hint. After
 *       400 ms without a decision, it resumes. It stays on a slow disk.
 *   <li>The controller asks for many handovers at once: each shard starts 1, 4, 20 and then the rest, 100 ms apart.
 *   <li>A batch reaches a new leader ahead of its predecessor: in the first 500 ms of the epoch it waits up to 100 ms
 *       for the predecessor, instead of being refused.
 *   <li>A leader resigns before its follower has applied the election: that follower holds requests for up to 200 ms
 *       instead of refusing them, since it may be the successor.
 * </ul>
 */
@NullMarked
package io.runflat.replication.leader;

import org.jspecify.annotations.NullMarked;
