# A large batch stalled other partitions and rotated the leaders

**Found by** the developer (a model) of an [earlier fix](leads-1-large-batch-never-replicates.md), with one batch of 66 MB and brokers that each send 40 Mbit/s.

**Cause.** A batch was one message, so the connection's other partitions waited behind it. The saturated link also delayed the leader's probes. It was demoted, and its successor started again.

**Fix.** A batch above 2 MiB is sent in fragments, with at most 1 MiB unacknowledged. Brokers report a long transfer. If one is demoted during it and another then has one too,
`TransferDelay` exempts the brokers with a long transfer for 120 s.

| Real processes, on four shared cores | Longest gap of another topic | Demotions | Acknowledgment |
|---|---|---|---|
| Before (1 run) | 15.3 s | 5 | None in 80 s |
| After (2 runs) | 0.9 and 1.2 s | 1 | After 53 and 55 s |

| Failed attempt | Result |
|---|---|
| Fragments within the connection's whole window of 4 MiB | Gaps of 4.6 s, and 4 demotions |
| Recognize the load by a probe delay that moves within 6 s of a demotion | It passed the unit test, but real runs had 3 or 4 demotions: the delay fluctuates around the threshold, with gaps of 9 s |

**Tests.** `BatchFragmentTest`, and `ImpairmentTest.longTransferThatMovesWithTheLeadershipDemotesAtMostOneBroker` with the two tests after it.
The simulator has no such batches. With the threshold patched to 300 bytes, 299 of 300 seeds passed. Seed 64 failed only the leak check: a leader still held a batch in transit when its process ended.

**Cost.** A batch above 2 MiB moves at about 1 MiB per round trip, and the follower copies it once more. The default `max.message.bytes` allows none.
A second broker that is really slow and has long transfers is demoted up to 120 s later.

**Still open.**

- Smaller batches are not split (`SlowLinkTest.otherPartitionCommitsDuringTheTransfer`, at 160 kbit/s). That needs a window that adapts to the link, which would also limit ordinary traffic. Not built.
- The [first demotion](saturated-brokers-demoted-in-turn.md) and the return of the leadership each restart the transfer.

**Later.** [One demotion rule](../decisions/demotion.md) has replaced the demotion rules and tests of this entry.
