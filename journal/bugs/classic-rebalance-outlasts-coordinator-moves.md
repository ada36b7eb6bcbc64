# A classic rebalance did not end while the coordinator kept moving

**Found** in a recorded run on c0c58fc1 (5 brokers, 229 faults in 684 s, and reassignments of the offsets topic), the
Java and librdkafka classic groups read nothing for the last 7 minutes. The two groups of the consumer protocol kept up.
No record was lost or skipped. An earlier run of 30 minutes on 15e8b61b had no such report.

**Cause.** In each group, a member closed during coordinator faults, so its LeaveGroup was probably lost and it
remained in the stored generation. A new coordinator gave each stored member a full session timeout, 45 s. The logs
show 32 and 27 starts of the same rebalance, at most 44 and 41 s apart, so that timeout could never expire. The load
ended 11 s after the last start, so the groups' recovery was not observed.

`MovingCoordinatorTest` shows the same for the consumer protocol: no rebalance blocks, but nobody reads the abandoned
member's partitions. So does a stable classic group.

| Option | Result |
|---|---|
| Store the start of a rebalance, in cluster time | Not built. It covers only a classic rebalance, and counts time without a coordinator |
| Store each heartbeat | Not built. Every idle group would write, and need a writable partition |
| Store for how long a restored member has been silent | Chosen. One rule for both protocols, and no write for a healthy member |

`SilenceTracker` counts seconds from the start of a leadership until each restored member's first request. Above a fifth
of its session timeout, it writes the total every second, and the next coordinator subtracts that from the first session.

A member keeps its partitions for a session timeout after a response. If the entry that clears its silence were lost,
the next coordinator could reassign them earlier. So that response waits for the entry, and fails with it.

Each replica also measures the time between elections. After a leadership too short to store anything, the next one stores silence from its first second
(`MovingCoordinatorTest.abandonedMemberExpiresAlthoughEveryLeadershipIsShort`). Healthy members then cost writes too, and their first response waits for one.

**Not covered.** If every leadership lasts less than a second, nothing is stored. Rebalance
timeouts still restart, which matters only for a member that sends heartbeats and ignores the rebalance. The recorded
run was not repeated on real processes.
