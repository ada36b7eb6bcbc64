# Appends are admitted by the space of the quorum, and readers use any copy

**Problem.** Testers (models) found eight hangs in which freeing space waited for an append or a backfill, and those waited for space. Earlier fixes had exempted one operation at a time.
The invariant is now: reads, and work that frees space, never wait for an append or a local backfill.

## Who decides

| Option | Result |
|---|---|
| Each follower refuses batches when it is short of space | Rejected on paper. A refused batch blocks the abort behind it, and only the abort frees the space |
| The leader withholds data from a follower without space | Rejected on paper. The stream would need the whole commit rule, with handover and reassignment targets |
| Followers report one bit, the leader admits by it, and proposes to remove a follower that it does not need | Chosen. An ISR member stores everything until it is full, as before |

A full follower stores uncommitted batches only while the metadata shows too few writable replicas. Every leader, also of 0.4.0, then admits no records, so this needs no message and no floor.
Without a controller, that condition does not become true, and a follower without space cannot leave the ISR. Backlogs still stop by the reported bit.

The offsets topic continues into a quarter of the reserve, so that groups can read a full cluster. It rejects a write at once rather than holding it, because a transaction's decision would overtake a held write.
A control batch bypasses a full quorum only if its transaction is open in that log. Otherwise empty transactions could exhaust the reserve.

## How much backlog

The first design stopped a log at any backlog while less than two reserves were free. That would stop a tiny compacted topic for its whole `min.compaction.lag.ms`, and make a follower of a healthy tiered topic leave the ISR at every flush.
The limit is therefore an eighth of the space that remains until the directory is full, like the dynamic thresholds of a switch's shared buffer. With n growing backlogs, 8/(8 + n) of a reserve stays free. A pass starts at half of the limit.

## Overlapping transactions

The first limit counted whole segments. With overlapping transactions the newest segment always has an open one, so it could not be freed, and its size stopped the batches that those transactions needed to end.

| Option | Result |
|---|---|
| Admit the batches of open transactions up to a second limit, and hold those that open one | Rejected on paper. Followers would report a second bit. Two transactions that are each open in one log and held in the other's would still wait for each other |
| Only roll the segment | The segment that has grown before the space became short still stops the log. The unit test fails at its first write |
| Only omit the stable prefix of the segment with the last stable offset | Nothing is freed, and the prefix grows uncounted up to `segment.bytes` |
| Both | Chosen. Each counted byte is either above the last stable offset, or can be freed without any transaction's end |

The segment rolls at a quarter of the limit, and at no less than 1/128 of the reserve. That bounds the uncounted prefix, except in a segment from before the shortage, which no longer grows.
An abandoned or endless transaction holds the last stable offset, so all later records count as before.

## A slow leader

Moving it after 15 s would resume the uploads, but can reorder a producer without idempotence. Letting a follower upload would need a second owner of the manifest.
So the leader keeps uploading, and reads from its peers. During a bypass it adopts each head in memory, and journals it after the batches that it covers, like a log start.

## Lookups

A failed search returns the offset that it reached, and the next replica continues. Scanning an absent range through the peers would need no new field, but could read a whole replica.
The maximum timestamp has no such offset. It is found by lookups of a minimum timestamp, with doubling steps from the last batch's: 3 lookups if that batch has the maximum, and about 130 at most.

## Wrong guesses

- Every transaction seemed to free its backlog by ending. The scenario has only an abandoned transaction, so it missed the overlapping ones.
- A follower without space seemed to need only the existing skip every 60 s. The `DISK_SPACE` scenario showed that it cannot compact until a skip tells it of the abort, in 3 of 24 seeds. Behind an open transaction, it now skips every 5 s.
- The leader first counted itself as a copy during a bypass. It would have removed a follower without space, which ends the bypass.
- A follower that had left the ISR for its backlog stayed outside when the leader's disk then stalled, in 1 of 400 seeds. It now follows again once that disk is degraded. Until then, for 2.5 s, commits wait.
- The scenario first started both writers together. In 2 seeds, the unlimited topic filled the volumes before the small one's first write, which the setup awaited.
- The scenario first prohibited any full directory beside a backlog. In 4 of 60 seeds, one was full briefly, for 0.1 to 1.1 s in the three that were traced. It now allows 5 s, like a small topic's wait.

## Costs

| Rule | Cost |
|---|---|
| The quorum's space | Protocol version 5, and 9 bytes per subscription and change. Beside older followers, their backlog still fills them |
| The backlog limit | A follower with a backlog leaves the ISR one reserve earlier. A compacted log on a nearly full directory is rewritten for every sixteenth of the remaining space, and its writes wait for that. A transaction there can time out if the log receives more than the limit while it is open. Segments with open transactions are smaller there |
| Uploads from peers | While the leader's disk is degraded, each uploaded byte crosses the network once more, uncompressed |
| Reads from peers | Without spare space, every reader of an absent range fetches it again, one request per shard at a time |

An append with spare space reads two more flags. Throughput and latency were not measured.

## Checks

On 0.4.0, 33 of 40 `DISK_SPACE` seeds fail. The scenario also fails with each of the nine `space-*` mutations of `tools/mutations.toml`, by seed 15.
The final code passes seeds 1 to 200. A seed takes about 3 s of one core, and the intended 2,000 were not run.

## Still open

- A transaction whose log receives more than the backlog limit while it is open waits for its timeout if it has more to write, although the directory has up to eight times that space.
- A leader that alone cannot reach the store keeps its partitions. Their backlog stops only them.
- A `compact,delete` topic that outruns compaction still exceeds `retention.bytes`, until its directory is nearly full. Throttling it earlier would stop healthy topics during every long pass of another log, open transaction or controller outage.
- A lookup fails if it could match in a range that is lost on every replica, and the timestamps of a range that was lost before its backfill are unknown.
