/**
 * Partition replicas as the client-facing modules see them.
 *
 * <h2>Safety rules</h2>
 *
 * <p>The leader tracks a received and a durable position for each replica. The high watermark is the k-th highest
 * durable position in the ISR, where k is {@code min.insync.replicas}.
 *
 * <ul>
 *   <li>Slots: The ISR has one follower per slot. The leader and a substitute in its slot count as one member, in
 *       commits, confirmations and every minimum.
 *   <li>Epoch marker: A new leader first appends a marker, which takes no offset. A position is a pair (epoch, offset).
 *       A replica's position counts toward the high watermark only once it includes the marker. Until the marker
 *       commits, latest-offset queries get a retriable error.
 *   <li>Truncation: A follower truncates by the leader's epoch history, never by the high watermark. It discards
 *       committed data only after a forced election. It then also compares the IDs that leaders give their markers,
 *       because two metadata histories can assign one epoch twice. After the last marker with the same ID, it compares
 *       the batches that both logs hold, and quarantines its own from the first difference on. Backfill and repair
 *       always compare them.
 *   <li>Incarnations: Every process start registers with a new broker epoch and leaves every ISR, even as the last
 *       member, because received data does not survive a restart.
 *   <li>Admission: The leader proposes a follower that has received the high watermark and has made durable the marker,
 *       all that was committed when it subscribed, and the committed log start. The report must come from the
 *       follower's current broker epoch and the current partition epoch. The controller records the follower's
 *       directory ID.
 *   <li>Proposals: One per partition is open. Until the partition epoch changes, the high watermark also waits for the
 *       target of a proposed handover to receive the data, and without quorum commit for a proposed member. No timeout
 *       or refusal ends that wait.
 *   <li>Handover: The leader proposes it once the target has received the high watermark. Commits wait for a target
 *       that is behind, unless it has timed out.
 *   <li>Election: The controller raises the leader epoch, and compares the positions of enough members to include a
 *       copy of every commit, or holds a recovery election. Without quorum commit, it picks any unfenced member.
 *   <li>Read lease: A leader serves clients' reads and offset queries while its broker holds a lease from the
 *       controller, or while the members that a commit needs have answered it within 1 s. A heartbeat renews the lease
 *       for two thirds of the session timeout, counted from the last time that the controller's quorum confirmed its
 *       term. An isolated broker serves nothing.
 *   <li>End of the log: A lease does not delay an election. So an answer that depends on the log's end waits until
 *       those members have answered, or a lease has started, after the request's arrival. For a Fetch that reaches the
 *       high watermark or is above it, 30 ms before the arrival suffices, so the responses that commit a record also
 *       confirm it as the last one. In return, a new leader delays its first commit by 34 ms, unless the previous
 *       leader has committed a record and has subscribed to it. The rule also covers the end offset, a timestamp lookup
 *       without a match, OffsetForLeaderEpoch, and DeleteRecords for offset -1 or above the high watermark. Without a
 *       confirmation, Fetch reports the high watermark as -1 after 1 s, and the others fail retriably after 0.5 s. Idle
 *       partitions get -1 after 10 ms if they alone delay the records of others.
 *   <li>Reassignment: Once all target replicas are in the ISR, or enough to complete it, the high watermark also needs
 *       k durable copies among them. The old replicas are dropped when all targets are complete and those copies cover
 *       it.
 *   <li>Log start: It never passes the high watermark. A stream carries it before any later batch or marker, so no
 *       replica without it has a higher position. A follower behind it installs the start position, the epoch history
 *       and the producer history atomically. It never falls, although a follower can replace its log after a forced
 *       election.
 *   <li>Deletion: Only the leader raises the log start: for a deletion in the metadata, or for retention under a lease
 *       from after the expiry. A repair adopts a peer's log start, unless a forced election may separate the two logs.
 *   <li>Committed log start: Clients see a log start once a later batch or marker has committed and reached every ISR
 *       member, or it and the log up to its arrival are durable on all ISR members, at least k. It also waits until 1.1
 *       s after a replica that may lack it has left the ISR, under any leader. A log start in the metadata commits
 *       after 1.1 s at the latest, since a follower serves no reads without it. Until the commit, DeleteRecords, offset
 *       queries and fetches of those offsets wait, and the leader stores an awaited log start in the metadata.
 *   <li>Producers: Every replica derives the last five batches of each producer from its log; only the leader
 *       validates.
 * </ul>
 */
@NullMarked
package io.runflat.replication;

import org.jspecify.annotations.NullMarked;
