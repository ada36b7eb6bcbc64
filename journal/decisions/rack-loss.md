# The loss of a rack

With one of three racks out, each commit needed both remaining disks, so a 2 s stall reached the clients. The rack's return assigned 633 needless substitutes, and a crash
together with the active controller cost about 2 s.

## Substitutes in the surviving racks

[docs/internals/substitutes.md](../../docs/internals/substitutes.md#a-rack-that-fails) has the rules.

| Question | Options | Choice |
|---|---|---|
| Which rack | Any, or not the leader's | Not the leader's. A commit nearly always includes the leader's disk, and so still spans two racks |
| When | After 30 s, or 3 s | 3 s, and then paced over 3 s. A restart of the rack's processes takes less |
| Disk space in a long outage | Trim ranges that two complete members hold; end at the grace period; move | Move after each grace period. A trim needs a new safety rule, whereas a move is a swap and a release. It needs a second qualifying broker |
| Two racks out | Restore writes within one rack, or not | Not. Every new record would be in one rack |
| The return | Count returned brokers toward the limit for a while; track the rack | Track the rack. The first would deny substitutes to a fast rolling restart |

A substitute in a shared rack first counted in the rack rule of the other slots. That would have allowed a permanent replacement in the leader's rack, so the rule ignores it.

Capacity is the load in the heartbeat, the replica limit and a healthy directory. The controller knows neither disk utilization nor free space. An outage of many brokers without racks still
gets substitutes for its last two brokers.

## With the active controller

| Cause | Took | Change |
|---|---|---|
| Raft's election timeout | 400 to 700 ms, and a pre-vote | `LeaderLossDetector` starts an election when the leader's connections close. The successor led 50 to 150 ms after that start |
| The new controller probed only after 500 ms of silence | 530 ms in the log | It probes the brokers whose heartbeat connection closed while it was a follower: 50 ms, or 190 with saturated CPUs |

Probing every broker at the start of a term would fence all of them behind a firewall that rejects probes. Starting the election on each follower would split the votes, so only the longest log does.

## Measurements

All nodes and the generator shared 10 CPUs of a busy machine. Each run killed `rack-1` and the active controller together, and had no violation. Latencies are end to end, in ms.

| Cluster | Version | Longest wait | p99 of a 2 s stall, 8 to 11 s later | Worst second's p99 at the return |
|---|---|---|---|---|
| 6 brokers, 300 partitions, 5,000 messages/s | Before | 2,245 | Not run | |
| | After | 684, 713, 440 | 10, 10, 9 | 89 |
| 9 brokers, 900 partitions, 10,000 messages/s | After | **1,417, 1,262, 1,745** | 23 | **153** |

With nine brokers, the generator waited for a CPU 34 to 46% of the time. In the last run, the new leaders started 1.2 s after the controller's election did: 110 ms for that, 190 for the probes, 280 for three
fencings, 240 until brokers applied them, 190 for the elections, and 210 to apply those. The targets of 1 s with nine brokers, and of 50 ms at the return, are not shown to be met.

## Two racks out, after the substitutes

A tester, which is a model, showed that the choice above holds only for new substitutes. One that is already in the ISR stays when the leader's rack fails, so the last rack acknowledges writes alone. Emptying it lost 100 of 100 records.

| Option | Result |
|---|---|
| The controller removes that substitute from the ISR, and the leader does not propose it again | The first plan, not built. With one controller per rack, no quorum is left to remove it. It would also reject writes whenever a stalled disk has left the ISR |
| A commit needs two racks | Not built. A stall in the other rack would delay every commit, which is what the substitute is for |
| The leader does not count it while no replica in another rack is up | Chosen (`RackRule`, `RackMonitor`). It stays in the ISR, so elections and the copies of committed records do not change |

A replica is up if it is unfenced, and is an available ISR member or responds on its replication connection. A stream would not do:
a degraded follower outside the ISR has none. Its unused connection closes after 10 s, so a longer stall rejects writes unless that slot has a substitute. Writes are still acknowledged in one rack until the failure is noticed, as they are while a follower lags.

The first version took an ISR member without lag for up. A tester, which is a model, killed the second rack of idle partitions on real processes:
8 s later, 12 of 12 acknowledged one more write. A leader that depends on another rack now keeps asking that connection, twice per second.

`RackFailureTest` first expected a smaller ISR, and now expects that the partition lacks writable replicas. `LastRackTest` checks the responses to producers. The simulator
crashes a second rack, and checks that such a leader appends nothing. The models have no racks, and already let a leader omit any append.
