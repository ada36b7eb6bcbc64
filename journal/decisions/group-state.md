# Group state: replication, reads and trimming

## Problem

Committed offsets need the promises of messages, a coordinator should move without a disk read or a rebalance, and the log must stay bounded without compaction. The behaviour of the classic protocol was taken from the sources of Kafka 4.4 (`GroupMetadataManager`, `ClassicGroup`, `OffsetMetadataManager`). The options below were compared by reasoning, and only the chosen ones were built.

## When memory changes

| Option | Result |
|---|---|
| Apply at append and roll back on failure | A timed-out append may commit later, so a rollback can be wrong. Needs versioned collections. |
| Apply in the append's callback | Misses the append that fails and then commits. Followers need a second code path. |
| **Apply only what is read back below the high watermark** | Leader and followers run the same code, and a callback only answers the client. Costs one decode from the tail cache per entry on the leader. |

Live membership is the exception: it is ahead of the log during a rebalance. That is safe because no assignment is handed out before it is committed.

A decision that is based on committed state can race with entries in flight. Expiration is the only such write that could destroy data, so its entry names the commit timestamp of each offset and skips one that has changed.

The first version had a hole, found by reading the replication module's append queue. An append can wait there while leadership moves away and back, and would then overwrite what the other coordinator acknowledged. Each change now carries the leader epoch in which it was validated, and replay ignores it in a batch of another epoch.

## Reads

"The marker is committed and the log is applied" protects a new leader, but not an old one that was paused and still believes that it leads. A lease would depend on clocks. At first, OffsetFetch therefore committed an empty barrier entry before it read. That cost a synced write per fetch, and made lag monitors and assigned consumers fail below `min.insync.replicas` and on full disks.

It now uses the confirmation that ListOffsets got later: every possible successor has answered, or the controller has granted a lease, after the request arrived. The barrier also ordered a fetch behind an asynchronous commit on the same connection, so `ReadQueue` waits for earlier writes. A leader that is elected while writes are refused cannot commit its marker, and serves offsets [only if its whole log is committed](../bugs/offset-fetch-waits-for-marker.md). Describe and list take no confirmation.

## Snapshots

| Option | Result |
|---|---|
| Append the state again as ordinary entries | Overwrites commits that are in flight, and restores concurrently deleted offsets. |
| Pause writes until the log is committed, then append the state | Correct, but needs a queue and delays commits by a time that grows with the state. |
| **Label the snapshot with the offset S at which it was taken** | Commits continue between its chunks. A replica with state ignores the contents. A replica without state finds a complete snapshot and then replays from S, so it reads part of the log twice. |

The leader trims to S only after reading the last chunk back. A leader change between chunks leaves ignored entries, and a change between the last chunk and the trim is finished by the successor.

## Differences from Kafka

- A static member's new ID is committed before the client learns it, also during a rebalance. In Kafka's code it is written only with the next assignment, so a coordinator that loads the group before then would fence the new ID, which is fatal to the client.
- All protocols of a member are stored, not only the selected one. Otherwise an unchanged join after a coordinator move looks changed and starts a rebalance.
- An offset that is committed to an empty group counts its retention from the commit, not from the time at which the group became empty.
- A commit with a generation for an unknown group gets `ILLEGAL_GENERATION` in every version, never `GROUP_ID_NOT_FOUND`.
- LeaveGroup does not wait for the log. If the coordinator fails first, the member is restored and expires after its session timeout.
- The initial rebalance delay is 250 ms instead of 3 s, which otherwise dominates a consumer's start-up.

## Refusing transactions

FindCoordinator first answered a transactional producer with `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`. The Java client then drops the broker's message and reports only "Transactional Id authorization failed". With `CLUSTER_AUTHORIZATION_FAILED`, both Java 4.4 and kcat fail at once and print that transactions are not supported.

## Checks

Eight safeguards were removed one at a time: the read barrier, the marker check, the replay from S, the epoch check, the timestamp condition of expiration, the static member binding, the reload after a forced election, and the chunk index check. Tests failed for the first seven, and a test was added that fails for the last.

One run on three controllers and three brokers, on one overloaded host (load average about 80), with the Java 4.4 client. The times show the order of magnitude only.

| Case | Result |
|---|---|
| Subscribe to first record, new group | 378 to 483 ms; 779 ms when it creates the offsets topic |
| 2,000 sequential commits and fetches, p50 and p99 | commit 3.8 and 11.9 ms; fetch 3.9 and 11.6 ms, so the barrier costs as much as a commit |
| `kill -9` of the coordinator, three consumers committing in a loop | no rebalance and no repeated record; slowest commit 377 ms |
| 500 commits of 48 KB, then `kill -9` of every node | the log was trimmed to its last 66 entries, and the offsets were restored |
