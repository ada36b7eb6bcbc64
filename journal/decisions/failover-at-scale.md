# Elections first

## Problem

With 50,000 partitions on 12 brokers, a broker's kill left its 4,167 partitions unwritable for 2.2 s, and a rack's for 5.7 s. The targets are 0.5 and 2 s.

All runs had 12 brokers, 3 controllers and a probe on 10 cores, with data on tmpfs. The probe sends one batch without a producer ID to every surviving replica, 1,000 partitions per request and
connection. Followers forward those batches, and each connection waits for the [handover barrier](../../docs/concepts/replication.md), so the last stage below is partly the probe's own.
**Except under [Result](#result), each figure is one run on a machine with a load average of 30 to 100.** Counts and CPU times are therefore better evidence than wall times.

## Timeline of a kill

Temporary log lines, in ms since the SIGKILL. The second run also had a profiler on nine nodes.

| Stage ends | Before | With deferred changes and the codecs |
|---|---|---|
| The controller sees the reset | 105 | 112 |
| The fencing is appended | 219, with 12,501 records | 217, with 4,936 |
| It has committed | 303 | 236 |
| A peer has decoded it; applied it | 434; 546 | 298; 387 |
| The last election is appended | 1,002, among 12,527 records | 580, among 4,871 |
| A peer has applied the elections | 1,254 | 809 |
| Half of the partitions are written; all | 1,720; 2,180 | 1,060; 1,308 |
| CPU-seconds of all processes until then | 22.5 | 13.0 |

No stage dominated. But two thirds of the records in both entries delayed no client: they removed the dead follower from a `QUORUM` ISR, or confirmed the commit rule after that.
In a rack's kill, the leaders proposed 33,000 such removals to the new controller, which therefore fenced the rack only after 1,417 ms.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| The controller removes fenced followers in slices, and assigns substitutes, only once the brokers have applied the elections | Records of the fencing | 12,501 | 4,167, plus the leaders' first proposals |
| `ProposalWindow`: 64 open proposals per shard for which no commit waits, and none to remove a fenced member | Proposals ahead of a rack's fencing | 33,000 | 0 |
| | From the new controller's election until it fences the rack | 1,067 ms | 465 ms |
| A new controller copies whole topics, and counts assignments on first use | The same | 465 ms | 201 ms, with four times the partitions |
| Hand-written codecs for partitions and replies; no streams and no generated `equals` in an election | Profile samples of decoding on a broker in a full restart, of about the same number of records | 78 | 40 |
| No reply before a broker's first unfencing, and no repetition before the response | Replies in a full restart that needs 150,000 | 333,000 | 227,000 |
| At most 3,000 replies or proposals per request | With 200,000 partitions, requests of 25,000 timed out in the controller's queue | 2.2 million replies for 600,000 | Not measured |
| One timer expires a partition's `DirectBatches` | Share of the shards' samples in a kill, seconds after a write | Up to 8% | Not measured alone |
| Forwarded batches share a write | Share of system calls for them in the shards' samples of a restart | 10% | Not measured alone |

No safety rule has changed. A fenced member of a `QUORUM` ISR is, for that partition, the same as one that is not fenced yet. 200 simulator seeds passed with the window and the slices set to 1,
half of them also with two replies and proposals per request. With the real limits, the simulator's clusters are too small to defer anything.

**The cost:** a dead follower is superseded later, and a leader's failure before that leaves its partition offline. With a fixed window and fixed slices, a rack's 333,000 deferred changes at 200,000
partitions ran at 6,000 per second. Both now double while work waits, up to 1,024 and 8,000. The resulting delay was not measured on a machine with spare CPU.

## Result

An otherwise idle machine of 32 cores ran the two commits alternately, each with three clusters of 50,000 partitions at once, one per fault and on 10 cores of its own. The later commit also has other changes of that day.

| Seconds until the last partition is written | `7fb4efb1` | `41dedf95` | Target |
|---|---|---|---|
| Broker kill | 2.4, 3.1, 2.2 | 1.2, 1.3, 1.3 | 0.5 |
| Kill of a rack and the active controller | 7.3, 7.4, 7.2 | 3.8, 4.2, 4.2 | 2 |
| Full restart | 29, 34, 31 | 29, 27, 28 | 15 |
| The same, until every node is serving | 18, 23, 22 | 14, 16, 17 | |

**All three targets are missed.** With 200,000 partitions, one run on the busy machine took 5.2 s for a broker and 11.4 s for a rack, before the windows grew and the requests were bounded.
A second one, with those changes, got about 2 of its 10 cores and gave no usable figure. Three brokers with 320 partitions took 241 to 410 ms in six runs on the busy machine, with an idempotent probe and no baseline.

## Without a gain

| Tried | Result |
|---|---|
| The optimizing compiler at nice 15 or 19 | It still took a third to a half of a kill's CPU time. A restart took 31 s twice, against 29 to 31 |
| `-XX:-AOTReplayTraining` | The same compiler time; the restart took 33 s |
| A failover of 400 idle partitions in the training run, so that nodes compile that code at their start | Shards and controllers used the same CPU time in a kill. The training used 28% more |

The first wrong guess was that cold code dominates. A first failover does link 20 to 30 classes per node, mostly for the generated `equals` of records, which the ahead-of-time cache does not hold.
Two such records were on the election's path, and now have explicit methods.

## What stands in the way

- **Detection, 35 to 115 ms.** Linux frees a killed process's memory before it closes its sockets. A second process that shares the address space would move that after the close; it was not built.
- **Two commits and two images in series,** each of which a broker decodes and applies in one task. Replies that leave with the heartbeat's loss, before the fencing, would need a new safety rule.
- **One controller loop** handles a rack's 33,000 replies in 0.5 s.
- **A restart is bound by CPU:** 270 CPU-seconds for 50,000 partitions, of which the compilers take 120 and the probe's 150,000 writes an estimated 30. Each partition changes five to six times, since the fencing and
  each replica's registration are separate decisions. With 200,000 partitions, heaps of 1.2 GB and a load average of 80, 94% were written after the probe's limit of 90 s, before the requests were bounded.
- **Heap: not reduced, at 5.3 KiB per replica.** It has over 100 objects, and no class has over 7%. About 0.3 KiB are the metadata of four partitions, 0.5 the chunk with its one record, and 0.8 the admission of appends. 2 KiB still needs closed logs.
- **Idle CPU: unchanged.** With 300 replicas it is the [peer probes](probe-rate.md). With 12,500, the scans for retention, producer counts and stalled commits add to it every second.
- **A small cluster** spends 35 to 95 ms in the first fencing, mostly on its substitutes, and 34 ms in the high watermark lease. Moving that wait is a change of a safety rule.

## Large groups

Six brokers on the same cores, at a load average of about 180. 2,000 members of the consumer group protocol shared 50,000 partitions in 200 topics. They were raw protocol clients with one connection each,
which revoke at once. A member's leave took 1.8, 1.5 and 1.2 s, and a join 2.8, 2.1 and 1.4 s, against a target of 1.5 s. Each moved exactly 25 partitions, and none had two owners.
A join needs two heartbeats in series, of a previous owner and of the new member, so the default interval of 1 s allows up to 2 s.

A classic group of 1,000 Java consumers on 200 topics of 30 partitions formed without an error, at a load average of up to 380. After a leave and after a join, all 6,000 partitions had an owner again within 3.6 and 2.7 s.
The time to form is unknown: the script waits until every member has a partition, which the range assignor gives to only 30 of them.

## All sizes that were run

These sizes were run, all short of CPU. Real brokers shared their cores with the controllers and a probe, and had their data on tmpfs. Times are seconds until every affected partition has acknowledged a write.

| Size | Cores | Broker kill | Kill of a rack and the active controller | Full restart |
|---|---|---|---|---|
| 12 brokers, 50,000 partitions, three runs | 10 | 1.2 to 1.3 | 3.8 to 4.2 | 27 to 29 |
| 12 brokers, 200,000 partitions, once | 10, shared with other work | 5.2 | 11 | 94% after 90 |
| `bench controller --brokers 150 --partitions 200000 --topics 5000`, once | 4 | | | 68 |
| `bench controller --brokers 12 --partitions 500000 --topics 5000`, 1 GiB heaps, once | 4 | | | 71 |
