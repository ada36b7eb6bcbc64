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
