# Checks of the version 4 rules

All ran on one shared 32-core machine, mostly at a load average of 60 to 130. Testers are models.

| Check | Commit | Result |
|---|---|---|
| Unit and integration tests | `0398700c` | One failure: the connection benchmark named the Java client but gave its retries new timestamps. The benchmark was fixed, and another model reviewed that |
| The same, with lint and the models | `3df2dd48` | Two failures, below |
| Simulator seeds 1,001 to 7,000 | `0398700c` | Pass |
| Seeds 7,001 to 11,000 | `691c6a64` | Pass. A seed took about 1.6 core-seconds, so 50,000 did not fit |
| A recorded run of 720 s with 170 faults, by a tester | `ee0c4844` | No safety violation. A librdkafka group consumer hung for good; no stacks were taken |
| The same for 1,630 s, with 446 faults and 1,381,455 acknowledgments | `691c6a64` | No violation. A follower reader stalled once for 52 s. It had no old or corrupt disks, compaction or forced elections, and did not check order without idempotence |

Both failures came with six test classes at a time, beside six other test clusters. The class count is four again. Neither test was changed.

- `ScaleBenchIT`'s full restart of 200,000 partitions missed its 120 s. The controllers kept one leader and did not run out of memory. The same
  command then took 72 s and 224 CPU-seconds in all. The limit makes it a timed test; it should wait for progress instead. It has not run on 2 cores.
- `HandoverOrderIT` found one reordering for kafka-python with its own client ID. That is a known issue. A tester also saw 3 inversions of librdkafka on saturated
  cores, and suspects requests that cross the broker's close.

## The release's fault run

A model that wrote none of the product ran `tools/fault-run/run_cluster.py --seed 400` for 1,800 s on `7731d04d`, once, on 8 shared cores at a load average of about 110.
**It failed:** 10 records without idempotence were reordered, and a librdkafka defect rewound one group's offset. No acknowledged record was lost.

| | Count |
|---|---|
| Faults | 221: 6 power losses of all nodes, 7 rack losses, 22 kills of all brokers, 6 wiped and 3 old disks, 22 clock steps, 24 store outages, 10 throttled disks, 6 isolations, and single or overlapping kills, stops, pauses, stalls, I/O errors, full disks and control delays |
| Operations | 28 voter changes, 22 drains (14 refused, 7 cancelled after 60 s, 1 completed), 23 rebalances, random reassignments |
| Acknowledged records | Java 1,304,920. librdkafka 721,270 in the main topic, which was tiered, and 216,080 in those of compaction, expiry, retention and `min.insync.replicas=5` |
| Transactions | Java 9,817 committed and 1,149 aborted. librdkafka 3,118 committed, 1,036 aborted, 209 fenced, 48 abandoned, 1 unknown |

| Promise | Source | Verdict |
|---|---|---|
| P1, P6: an acknowledged record keeps its offset and content, also through power loss | Brief, guarantees | Held |
| P2: offset order, no gap, no vanished or invented record | Brief | Held, in 2,885,080 tail reads and 1,110,387 replayed ones |
| P3: an idempotent retry is stored once, in order | Brief | Held |
| P4: an outdated control request changes nothing | Brief | Indirect: the nodes counted at least 38,679 refusals, and 353 recreated topics had no old record or offset |
| P5: no acknowledgment with too few replicas, and only retriable errors | Brief | Held, in 33,548 sends with fewer than two writable brokers and 2,992 below `min.insync.replicas=5` |
| P5: no reordering, for a producer without idempotence | Brief, guarantees | **Failed**, for 10 records in 2 of the 39 Java results |
| A committed offset is durable, and a fetch returns no older one | Consumer groups | Held in 36,040 fetched offsets. 1 of 4,646 resumptions **failed in the client** |
| A group reads every record, with either protocol | Consumer groups | Held |
| The consumer protocol assigns a partition only after its revocation | Consumer groups | Held, in 1,713 changes of owner |
| A transaction's records and offsets are atomic, and `read_committed` returns exactly the committed ones | Transactions | Held, with 4,288 stable offset fetches |
| A new producer fences the old one, and a transaction ends without its client | Transactions | Held |
| Tiered records stay readable and unchanged through store outages | Tiered storage | Held, with at least 12,353 PUT and 120,755 GET requests |
| No wall clock shortens the retention; deleted records stay deleted; compaction keeps each key's last record | Guarantees | Held, in 29,991 log starts, 282 deletions and 3,698 scans |
| A decision survives controller failovers, disk losses and voter changes | Controller quorum | Held for 1,527 changes of a setting. Every voter change ended with the requested voters |
| A rebalance ends with three replicas in distinct racks | Balancing | Held, and the cluster ended healthy. No node exited unexpectedly |

Not covered: corruption (a power loss replaced the schedule's only such fault), a controller's old disk (skipped for lack of a copy), forced elections, restores, upgrades, security, quotas,
several directories, load balancing, latency, packet delay (the kernel had no `netem`), separate machines and the brief's scale.

### Failures

| Run | Failure | Cause |
|---|---|---|
| Final | 9 reordered records of a Java producer without idempotence | Not established. They were sent while a broker was isolated for 3 s and fenced, and were stored after it returned. That fits the protocol limit of a batch that reaches its former leader late, but 16 such isolations of an otherwise healthy cluster reordered nothing |
| Final | 1 more, in another generator | Not traced, because the disks were deleted. The known issue of leader moves during pauses is the likeliest |
| Final | `LOST_COMMIT`: a member with `group.protocol=consumer` resumed at offset 0 instead of 77, and committed 1 | librdkafka 2.14.1. Its log shows that the coordinator returned 77. An outdated ListOffsets response had restarted the partition after its revocation (`stopped -> offset-query`), so it prefetched from 0, and delivered that at the next assignment |
| First trial, 780 s on `e129f58a` | 1 reordered record without idempotence | Leader moves during pauses reproduced it, and showed 15 s stalls: handover barriers and closing connections deadlocked. `415520a9` ended the stalls. The [reordering](retry-order-limits.md) is a known issue |
| First trial | Two partitions stayed offline, which also failed the final rebalance | The harness: a generator that started during an outage created a topic with one replica, whose disk was then wiped. It also showed that a repeated `cluster rebalance` releases no pins |

The known librdkafka deadlock occurred once in each of those two runs. A second trial, 600 s on `3e2d5648`, passed.
The only change between the first trial and the final run, apart from the duration, was `--replication-factor 3` for the Java generators.
`test_check_history.py` plants a violation of each kind that the librdkafka checker reports.

## Replacements that reviewers found weaker

| Test | What it lacks |
|---|---|
| `TombstoneRetentionIT` | Under load, a start-up of 12 s counts toward its 20 s |
| The test of a consumer that closes during its first join | It allows 60 s instead of 3 s, and has no commit of a non-member |
| `LinearizabilityIT` | It reads settings through one broker, and has no packet loss |
| `HandoverOrderIT` | Its Java case lost `retries=0` |
| `MetadataRecordTest` | It ignores tags from 40 |
| `ProducerExpiryLimits`, `ProducerStateChecker` | They excuse more of an expired producer than the rule does |
| `LateRetryTest`, `RetryOrderTest` | They expect the documented loss of an offset, and a duplicate |

## The checks of 0.3.0

These ran on `9fc65c50`, on one 32-core machine.

| Check | Result |
|---|---|
| 30 minutes with 6 brokers, 441 faults, Java and librdkafka clients, and a checker that a model wrote | **Failed:** one partition [lost 2,947 records after a clock step](../bugs/restart-after-clock-step-deletes-records.md). No other violation. The run was not repeated after the fix |
| Simulator seeds 1 to 50,000 | **4 failed**, each with [two faulty disks of one partition](../bugs/seed-24225-old-disk-and-failed-directory.md) |
| `bench run --brokers 60 --partitions 600 --rate 1500 --random-faults 1 --duration 240s` | Passed, with 29 faults |

## The follower reader's stall

Its logs were not kept, and it did not recur. Five brokers in five racks ran for 600 s with overlapping kills, stops, pauses, disk stalls, wipes and pauses of the controller. Four librdkafka consumers
with a rack changed their replica 834 times, and no partition had a gap above 9 s. A Java consumer with a rack had at most 6.7 s, and the producer 6.5 s. That run had no network faults. The cause is unknown.

A second model reviewed the harness of that run, and found it weaker than the earlier one in these ways:

- On one machine, Java's rates are a tenth and librdkafka's a quarter. The generator with 300 partitions then barely tests the order.
- The producer with `min.insync.replicas=5` ends after 40% of the run, with 2,992 relevant sends instead of 11,168.
- The group checker accepts contiguous reads of a partition that a member no longer owns, which were `LOST_COMMIT`. It gained `TWO_OWNERS`.
- A node's crash just before a power loss can go unnoticed.
