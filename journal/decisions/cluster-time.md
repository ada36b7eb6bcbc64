# Data expires by the controllers' running time

**Problem.** Release 0.3.0 expired data by a vote among wall clocks, and reported steps between nodes. Testers (models) found seven sequences that deleted acknowledged records on every
replica, three of them after the last fix. Each fix added a case to `ClusterClock`. One history has no fix of that kind: a step during a full outage and a long outage leave identical input.

**Rule.** The active controller advances a time by its monotonic clock, and commits it every 3 s. A successor continues from the committed value. A write gets an upper bound of that time,
and its age is a committed value minus that bound. No wall clock is an input. `spec/time.pml` checks that no age exceeds the true one (2,317,962 states).

## Where the first design was wrong

| First design | Counterexample | Now |
|---|---|---|
| Expire by the time in any heartbeat response | A deposed controller is up to 3 s plus the election ahead of its successor, whose brokers write with the lower time. Backdating by the quorum's age leaves the 3 s | Only committed values expire data (`NO_COMMITTED_TIME`). The lease carries both values |
| Start from the lowest wall clock of the controllers, so that stored write times stay valid | All clocks are 10 days ahead at the upgrade. Or 0.2.0 has lowered the stored times by 4 days, which only its running process knew | The time starts at a random origin. A stored time of another *timeline* implies no age, and is replaced once |
| A restored backup only delays expiry | Restore an old backup, write, and then accept the loss again with the newer log. Its time is ahead by the backup's age | Each accepted loss starts a timeline (`NO_NEW_TIMELINE`). A broker uses a reading only after it has applied an entry of that controller, so it cannot change histories without an acceptance |
| Brokers extrapolate write times | The monotonic clock omits a suspension of the machine, so the time is too low. After an outage of the controllers, it is too high by that outage | A segment waits for a reading from after its commit, and subtracts its local age. Offsets still extrapolate: a commit needs its time at once, and a suspended coordinator has been replaced |

The timeline is in the high 22 bits of the existing 64-bit write times, so no file format changes. Two timelines collide with a probability of 1 in 2 million.

## Write times of earlier releases

| Option | Why not |
|---|---|
| Trust them | A wall clock then expires data once more, at the upgrade, which restarts every node |
| Keep only their differences, and map the newest to the upgrade | A step between two segments, which 0.3.0 had survived in memory, becomes an age |
| Count them as the timeline's origin, without a write | A broker that is cut off from the controllers still writes after that origin. `max` also needs an order of the timelines, and two histories have none |
| **Replace them with the time at which a broker first sees them** | Chosen |

**Cost.** Existing records stay for a whole retention time after the upgrade, so a log can reach twice its size. An operator who trusts the records' timestamps can delete by them with DeleteRecords.

Segments are restamped in memory, and the next checkpoint stores that. Offsets need the log entry `RetentionRestart`. Rewriting them as commits would race with a consumer's commit, and the coordinator's local age
would never reach 7 days in a cluster that restarts weekly. Merges took the maximum of their write times, which is meaningless across timelines; they now take that of the last offset.

## Audit of the other expirations

| State | Clock | Result |
|---|---|---|
| `min.compaction.lag.ms`, `max.compaction.lag.ms`, the scrub's rate | The same age as retention, from `CommitTimes` | The scrub subtracted a write time from the local wall clock |
| Tombstones | Monotonic (`CleanOffsetHistory`). Their stored time only limits merges | Unchanged |
| Producer state | Monotonic, stored as an age | Unchanged |
| Quarantine, deleted topics' names | No clock: released by the metadata | Unchanged |
| `segment.ms` | Wall clock | Only ends a segment, whose retention counts from its last record |
| Record timestamps | A passed timestamp delayed expiry, for format version 1 | Deleted, since no write time of that format is trusted |

## Why one reproduction passed with default settings

The script that steps the clocks one after another lost everything with a checkpoint every 5 s, and nothing with defaults after a wait of 630 s. The bug was there; the script waited too briefly, in two places.
Both variants ran once on 0.3.0, with defaults:

| Wait before the steps | Wait after them | Records | Offsets |
|---|---|---|---|
| 630 s | 15 s | 2,000 of 2,000 | 12 of 12 (the tester's three runs) |
| 1,230 s | 15 s | **0** | 12 |
| 630 s | 620 s | 2,000 | **8** |

By reading: the checkpoint at 600 s flushes the small log and stores the new segment at once, with an unknown write time. The retention check sets that a second later, in memory, and only the checkpoint at 1,200 s stores it.
A restart in between gave the segment a new write time, by the stepped clock. Offsets are checked only 600 s after a coordinator's election.

## On real processes

Release 0.3.0 wrote records and offsets with all clocks 4 days behind. All six nodes were killed, and started with this build and clocks 10 days ahead. Nine rounds of kills under load followed, two of all nodes,
with clocks set to errors of up to 30 days. All 2,000 old records and 12 offsets stayed. With a retention of 45 s and 14,418 batches, the youngest deleted batch was 45.9 s old, and the log was empty 39 s after the final checks.

In the simulator, 100 `TIME_RETENTION` seeds pass, with 149 clock jumps during full outages. With a successor that continues from its wall clock, 5 of the first 12 fail.

## Other costs

- An idle cluster commits an entry every 3 s, so a controller backup is behind the brokers within 3 s, as it always was under load.
- Each election omits up to 3 s and its own duration. A leader's local age is exact, so this shows only after its restart, and for offsets.
