# Deleted records that reappeared

The log start was known to go back [within one round trip](fleet-latency.md#a-log-start-that-went-back) of retention. DeleteRecords waits for
the disks of all ISR members, so it was assumed to be safe. But the log start is no part of a position, and every rule that makes a
replica eligible compared positions only. Three tests failed:

| Case | Change |
|---|---|
| A replica is down during the deletion, and later ties in a recovery election. On real processes, the start went from 60 back to 0 | Answers carry the log start, which breaks the tie |
| A caught-up follower outside the ISR misses the deletion and is admitted | Admission needs a durable log start |
| A single ISR member acknowledges the deletion, from one disk | It needs k members |

Alternatives:

- **A new leader adopts its followers' highest log start.** It serves reads before they subscribe, and one follower's wrong clock
  would delete the records on all replicas.
- **The controller stores the log start.** Exact, but each trim of the offsets topic would need the controllers and a new record type.
- **Admission compares with the current log start.** Retention moves it every second, so a slow disk might never qualify.

The simulator now checks each leader's log start against the acknowledged deletions. It fails within 300 seeds if DeleteRecords
does not wait, but reaches neither of the first two cases in 1,000.

## The committed log start

Two cases remained. Retention showed its start to clients before any follower had it, so an election could restore expired records.
And a replaced leader or a removed follower served deleted records until its lease ended, even after DeleteRecords had been answered.

Now the leader keeps two offsets. It deletes at once, because a full disk must free space without its peers, but shows clients only the
start that is committed. A fetch between the two waits.

| Option | Result |
|---|---|
| Delete only after the commit | A partition below `min.insync.replicas` would fill its disk |
| Commit when the start is durable on all ISR members | Kept for idle partitions. Alone, one stalled disk would delay every timestamp query |
| Also commit with any later batch | Chosen. The start precedes that batch on every stream, so the commit rule covers it, with no new message |
| Revoke the lease of a removed replica | It is usually unreachable. Waiting 1.1 s after an election or a removal needs no message |

A new leader's initial start commits with its marker, without that wait, or every handover would delay ListOffsets by a second. So if its own
retention was ahead, a replaced leader can serve those expired records for the rest of its lease. No later leader does.

## Left: the high watermark of a replaced leader

A Fetch response has a high watermark that is committed, but may be outdated. A handover cannot cause that: the former leader stays in the ISR,
so its successor commits nothing until it follows. It takes a leader that is dropped from the ISR while its lease runs and clients reach it.
That broker cannot know of its successor without a message. So either each fetch waits for a round trip to the followers, or each such
failover waits for the lease, up to 1 s more without writes. Followers serve an outdated value in any case, as Kafka's do. The field stayed a lower bound until [a Fetch at the end of the log got that round trip](../bugs/suspected-4-replaced-leader-fetch.md).
