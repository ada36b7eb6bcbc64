# Consensus library

## Problem

The controller needs a replicated log that fails over within 2 s, also when the leader's disk stalls, on one port that also serves brokers.

## Library

An earlier trial compared Ratis 3.2.2 over gRPC with MicroRaft 0.9. MicroRaft was lighter and faster (commit p50 of 1.6 to 4.2 ms against 11 to 20 ms), but a seeded simulation found an election deadlock in 30 of 500 runs and a full-log deadlock in 5 of 1,648. Using it meant maintaining a fork. SOFAJRaft (native RocksDB), jgroups-raft (no log checksum found) and Aeron Cluster (media driver and archive) were rejected on reading.

We use Ratis 3.3.0, which has the heartbeat match-index fix (RATIS-2605) that 3.2.2 lacks; 3.3.1 did not resolve. Its RPC runs over our transport instead of gRPC, which saves the second port and gives a hook on each vote and append. Status, elections and replication have separate connections and threads.

## What we replaced

*Run* means observed here; *read* means found in Ratis's source only.

| Ratis's behavior | Evidence | Change |
|---|---|---|
| The leader never lowers a match index, so a wiped or old follower of an idle leader never catches up | Run: both cases of `followerCatchesUpUnderIdleLeaderAndThenCountsTowardMajority` time out with the default appender | `FollowerAppender` |
| A leader with a stalled disk keeps sending heartbeats and commits nothing | Run: `leaderWithStalledDiskLosesLeadership` times out without the watchdog | `LeaderWatchdog` |
| Step-down holds the server lock and waits 5 s for an appender that needs the lock for its next snapshot chunk | Run: one step-down timed out in a fault run with 4 MB entries; cause by reading | `SnapshotChunks` |
| A second snapshot can be installed while the first is loading, which pairs one's state with the other's index | Read; the guard then fired 8 times in 15 minutes of fault runs | Refuse it, and check that applied indexes are consecutive |
| A follower confirms a match for entries that are not yet synced | Read | The reply's match index is limited to the flush index |
| Without a previous entry, the commit index sent is one too high | Read | Limited to the request's last index |
| Conflicting entries can remain below an installed snapshot | Read | Never replicated |
| Directories and received snapshots are not synced | Read | Synced before the reply |
| A torn tail either stops start-up or, by configuration, hides any corruption | Run in the earlier trial | `LogRecovery` runs first |
| The server closes after a 60 s pause, and a deposed leader waits 10 s before it is a candidate | Read | Configuration |

The watchdog counts only time during which a follower's disk is ahead of the leader's. A plain 500 ms limit would move leadership for every large entry on slow disks. For the same reason, a follower that answers a status request while its append is outstanding counts as alive.

## One sync per entry

With group commit, power loss can leave a valid entry after a torn one, which looks like corruption. If that happened on all members at once, all would move their logs aside. With one sync per entry, only the last entry can be torn, and the distinction is exact. Each sync is preceded by a directory sync, which is also where injected disk faults reach Ratis.

| 200-byte entries, 64 in flight | Entries/s in three alternating runs |
|---|---|
| Chosen | 243, 357, 320 |
| Group commit of up to 128 | 528, 1,269, 789 |
| No directory sync | 725, 192, 444 |

The host's load average reached 80 on 32 cores during these runs; the chosen variant did 730 entries/s when it was quieter. Group commit is two to four times faster, but one entry can carry many decisions, so we keep the exact recovery rule.

## Measurements

Three JVMs (JDK 25, 256 MB heap, C1 only) shared two cores of a busy AMD EPYC host, on loopback and ext4, with one 200-byte entry in flight. The election timeout is 400 to 700 ms. Each fault ran 8 times.

| Event | Time to the next commit |
|---|---|
| Leader killed | 0.72 to 1.11 s |
| Leader paused | 0.50 to 0.99 s |
| Leader's disk stalled by injection | 0.54 to 0.57 s |
| Leader's file system frozen (`fsfreeze`) | 0.62 to 0.83 s |
| Leader stopped, transferring at once | 0.05 to 0.88 s: three runs took as long as an election timeout |
| Leader stopped, first waiting for the successor to hold the last entry | 0.09 to 0.55 s |

- Commit latency was 6 ms at p50 and 24 ms at p99. RSS was 175 to 178 MiB.
- With 8 and then 24 busy loops on the same two cores for 45 s each, the term did not change; p99 rose to 104 and 140 ms.
- On 512 MiB ext4 volumes, 86 entries of 20 MiB with 4 MiB snapshots committed in 20 s in one term, and disk use peaked at 68 MiB.
- Filling a member's volume ended its process with `No space left on device`, as leader and as follower. It rejoined after space was freed.
