# Faults on separate machines

Three controllers, four brokers and two load generators ran on separate virtual machines. One generator used idempotent
producers and the other pipelined producers without idempotence. Each ran one long `bench run` and, beside it, a series of
150 s runs with small segments and a replay. Faults were
applied from outside the processes, except for stalls and I/O errors.

## First run

The load lasted 30 minutes, with faults during the first 21: kills, pauses, graceful restarts, two-sided and one-way partitions,
power loss of single nodes and of all nodes, a capped disk, stalls, an I/O error, full disks, wiped disks and old copies, on
brokers and on controllers. All 22 histories passed. The long runs had 5,404,512 and 5,152,190 acknowledged records.

Other checks found two faults:

- **An isolated broker served a deleted topic.** It was cut off from the cluster but not from clients, and a new consumer of the
  topic's successor got the old records. The history checker never recreates a topic, so a separate client that deletes and
  recreates one found it. A leader now needs a lease from the controller, or responses from its whole ISR, to serve reads. Leases
  alone were not an option, since leaders must keep serving while no controller is up.
- **Offsets could not be listed on full disks.** With every volume filled by records, listing offsets timed out. A full ISR member
  did not subscribe, so a new leader's marker could not commit. It now takes the marker, which needs no capacity.

On one machine, corrupting segments, indexes, the checkpoint, the WAL and the identity file of one broker in turn lost no record in a first run.
With two of three replicas down, a write got a retriable error after 90 to 147 ms (killed) or about 1.1 s (paused).

**A second such run lost records.** Corruption in partitions that broker 1 only followed was never read, so it stayed in sync.
After broker 2 was wiped, catch-up found the damage but repaired only about one range per second. The script then wiped broker 3
although its in-sync check had failed, and offsets 16298 to 16535 of one partition lost their last good copy. No corrupt byte was
served. That exceeds the one-disk condition, but shows three open gaps: nothing scrubs segments, a repair neither prefers ISR
members nor tries the next peer at once, and one unrepairable range blocks its partition. [scrub-and-repair.md](scrub-and-repair.md)
closes them.

## Second run

With both fixes and with shared WAL files, the load lasted 17 minutes and included large batches. It had 38 random faults, among
them three power losses of all brokers, then a wiped broker, an old broker disk, three isolations and two power losses of all
nodes. The wipe and the old copy of a controller were skipped, because replicas were not in sync. All 16 histories passed, and
916 deletions and recreations of a topic served no old record.

## Gaps closed after those runs

**A whole ISR that is cut off from the controllers** still served a deleted topic, and even acknowledged writes to it, since it
cannot tell a partition from a controller outage. Options:

| Option | Problem |
|---|---|
| Serve only under a controller's lease | Leaders must keep serving while no controller is up |
| Refuse the deletion while an ISR is unreachable | The ISR can be cut off between the check and the commit, and a topic on lost brokers could never be deleted |
| **Delete, but reserve the name** | A successor needs one member of each ISR to return, to be known dead, or to be unregistered |

Without a successor, the old records are a stale read and not a wrong one. A creation that arrives while the brokers are still
applying the deletion is deferred, because clients commonly poll until the topic is gone and then create it at once. The simulator
had no check for this. With one, it finds the old behaviour at seed 617.

**A controller exited on a full disk** and relied on its service manager. Ratis cannot continue after a failed write, so the
process now closes it, waits for space, and runs the same recovery and start-up gate as after a restart. Refusing appends below a
free-space threshold would not have sufficed, since another program can take the space between the check and the write. With
all three controllers' ext4 volumes filled, a leader was elected 0.5 s after they rejoined.

## Independent check

A model that wrote none of the product listed the promises and recorded clients against them. It used three controllers and
four brokers with 2 cores each, and two load machines. Brokers had the default settings, except that fault injection was enabled
and `auto.create.topics.enable=false`, so that no client recreated a deleted topic.

| Promise | Record and check |
|---|---|
| P1, P2, P3, P6 | `bench run` with idempotent producers: one keyed run for the whole pass, and a series of 85 s runs. The series had bulk traffic with a replay, 1 MB segments, default client timeouts with lz4, and 16 producers on 300 mostly idle partitions, whose first batches meet failovers |
| The same for librdkafka 2.14 | Idempotent producers that live for 2 s, 15 s or the whole pass. Every send must succeed. Acknowledged offsets, a tail consumer and a final read must agree |
| P5 | Pipelined producers without idempotence, keyed and bulk: order of the acknowledged records, and only retriable errors |
| P4 | Clients cannot observe it. The controllers' counters show that stale proposals arrived and were refused |
| Committed offsets survive | The groups of each `bench run` |
| A successor never serves a deleted topic's records | `--churn-topics`, and a librdkafka client that recreates four topics alternately on brokers 1 and 2 and on 3 and 4, while such a pair is cut off from the controllers |
| Corruption is never served, and is repaired | Twelve files of one broker at a time get a flipped bit, 8 KiB of zeros or random bytes, or are truncated or deleted |
| Empty, old and full disks need no operator | No node is helped, no process may exit except after an I/O error, and clients must progress within 120 s of the last fault |

Each node applied its share of one seeded schedule, with a fault about every 10 s. Three in ten hit two or all nodes of a role.
Wipes, old copies and corruption waited until `cluster status` reported a healthy cluster. Stalls, I/O errors, throttling and some
full disks were injected; the other full disks were filled by a file. Partitions and power loss came from outside, independently of
that schedule, so they overlapped with it.

| | Pass 1 | Pass 1, extended |
|---|---|---|
| Commit | `c995708` | `ee703e4` |
| Minutes with faults | 14 | 16 |
| Process and disk faults | 116 | 128 |
| Of those, wipes and old copies of brokers; of controllers | 2 and 2; 1 and 2 | 2 and 2; 2 and 2 |
| Partitions | 7 | 6 |
| Power losses of one node; of all brokers or all nodes | 2; 4 | 1; 5 |
| Java histories passed | 17 of 18 | 22 of 22 |
| Records acknowledged to Java; to librdkafka | 6,721,424; 401,377 | 12,607,617; 493,060 |
| Topic generations checked | 1,188 | 1,561 |

In pass 1, brokers and controllers lost power in two steps that followed each other at once, and one wipe of a controller was skipped
because the cluster was not healthy. The later passes cut all seven nodes in one step. They added a long bulk run with retention,
delayed control requests, throttled disks, and 4 instead of 2 cores per load machine.

**The failed history** lost no record. All four brokers were stopping, and the creation of a valid topic got
`INVALID_REPLICATION_FACTOR`, which clients treat as final. A manual assignment got `INVALID_REPLICA_ASSIGNMENT`, and a reserved
name `BROKER_NOT_AVAILABLE`, which the Java client does not class as retriable either. All three now get `LEADER_NOT_AVAILABLE`.
In each of these two passes, one further run could not start, because the generator did not retry a topic creation that timed out
during a partition. It now does.

`EarlyAppends` rarely helped under these faults: 1,134 of the 1,174 batches that it held in the extended pass waited the full 20 ms.

### Final pass

Commit `3a73bd9` ran for 30.5 minutes under 232 process and disk faults, 14 partitions and 11 power losses: six of all nodes, one
of all brokers, one of all controllers and three of one node. Brokers were wiped 4 times, rolled back 4 times and corrupted 8
times; controllers were wiped twice and rolled back 4 times. Two more controller wipes were skipped, because the cluster was not healthy.

| Check | Result |
|---|---|
| Java histories | 38 of 38 passed, with 22,542,726 acknowledged records |
| Recreated topics | 2,921 generations served no old record |
| P4 | At least 1,674 proposals with a stale epoch and 82 for deleted topics were refused |
| librdkafka | **Failed P3:** 2 of 866,352 records were stored twice. None was lost or reordered |

The segment shows one batch twice: with producer epoch 0 and sequence 477 in leader epoch 13, and with producer epoch 1 and
sequence 0 in leader epoch 14, shortly after all four brokers had been killed. So librdkafka had raised its epoch and renumbered a
batch that was already appended. It does that after `OUT_OF_ORDER_SEQUENCE_NUMBER` on any partition. That response is inferred,
since the client logs it only at debug level. `SequenceGaps` spared only gaps behind a refusal that the same replica had seen,
and not those behind a batch that another broker had refused or lost. Now every new gap is refused retriably once.

The long run was not repeated after this fix. A run of 110 s with process and disk faults passed, which is too short to confirm it.
No pass lost a range on all replicas, so none exercised placeholders.

## Second independent check

Another model that wrote none of the product repeated the check with the scripts in [tools/fault-run](../../tools/fault-run/README.md).
It used three controllers with 1 core, four brokers with 2 cores, and two client machines. **The last pass failed two checks**; see
[its failures](#failures-of-pass-4). No pass lost or reordered an acknowledged record.

| | Pass 1 | Pass 2 | Pass 3 | Pass 4 |
|---|---|---|---|---|
| Commit; seed | `ce2962d`; 1 | `6eb1391`; 2 | `911c9b1`; 2 | `a731458`; 3 |
| Minutes with faults | 30.5 | 9.5 | 14 | 30.5 |
| Process and disk faults | 178 | 58 | 86 | 181 |
| Of those, kills of all brokers | 39 | 13 | 18 | 40 |
| Wipes and old copies of brokers; of controllers | 4 and 3; 4 and 3 | 2 and 1; 1 and 1 | 2 and 2; 2 and 1 | 4 and 4; 4 and 3 |
| Partitions | 16 | 5 | 6 | 16 |
| Power losses of all nodes; of several; of one | 8; 3; 4 | 4; 0; 0 | 5; 1; 0 | 8; 4; 2 |
| Java histories passed; runs that did not start | 38; 3 | 15; 0 | 20; 0 | 34; 2 |
| Records acknowledged to Java | 8,523,143 | 3,180,006 | 4,432,500 | 8,866,108 |
| Records acknowledged to librdkafka | 2,049,087 | 782,366 | 1,338,749 | 2,840,382 |
| Result | 11 producers hung | 2 producers hung | Passed | 28 duplicates after timeouts; 2 groups did not form |

In pass 1, the Java generators were restarted after a minute because of a wrong option, and three runs did not start because
`--topic` disables the retry of a topic creation. Two starts of pass 4 were stopped to include a later fix: `6824530` after 7 minutes
and `888baa5` after 3. Their tail reads had no duplicate or reordering, and they had no final check.

### Sensitivity

The checker found a duplicate, a loss and a reordering that were planted in a real history of 695,207 records.

As a control, `3a73bd9`, which had stored duplicates, ran under process and disk faults. In 6.5 minutes on a fast network it showed
nothing. With 10 to 30 ms of delay and 2% loss at the client, librdkafka logged a sequence error and an epoch bump twice in 8 minutes,
but stored no duplicate. So passes 2 to 4 keep that delay, add producers with 3-record batches and a backoff of 2 to 5 ms, and count
any epoch bump as a violation.

### Defects found and fixed

**An empty broker list stopped librdkafka for good.** After a restart of all brokers, one could answer Metadata while every broker
was still fenced. librdkafka then discards all brokers, the bootstrap list included. In pass 2, a raw Metadata client captured 8
empty lists, and both producers hung within 60 ms of one. `10396a0` lists the registered brokers when none is live. Passes 3 and 4 saw no empty list.

**A term change on a full disk made a controller discard its log.** Ratis renamed an empty temporary file over the term file, and
recovery took that for corruption. No client noticed; it was in a controller's log of pass 3. With three full controllers and a
paused leader, two discarded their logs and the quorum did not return. A first attempt to reproduce it failed, because the rename
frees a block; another writer must take it. `2ad6d1b` keeps the log. Pass 4 had four such elections, met an empty term file five
times, and discarded no log.

### Verdicts of pass 4

| Promise | Result |
|---|---|
| P1, P6 | Held: every acknowledged record is in the final log, at its acknowledged offset. librdkafka reported 62 without an offset |
| P2 | Held: no gap, rewind, vanished or corrupt record for any reader |
| P3 | Held for Java, and for every librdkafka producer without a delivery timeout: at least 518 sequence gaps and no sequence error. **Failed for one producer** |
| P4 | At least 11,577 proposals with a stale epoch and 188 for deleted topics were refused. Clients cannot observe it |
| P5 | Held: only retriable errors and no reordering. Of 180,060 sends made while two replicas could not write, none was acknowledged in that time |
| Committed offsets | Held in 99,140 fetched offsets and 3,216 resumptions. Three values came from an earlier commit that had failed or timed out, which is allowed |
| Recreated topics | 2,524 generations served no old record |
| Deleted records stay deleted | Held in 810 deletions and 1,520 queries |
| Corruption is never served | Held: at least 33 ranges were repaired and none was lost |
| Empty, old and full disks need no operator | Held: the cluster ended healthy, and processes exited only on injected I/O errors |
| Clients progress within 120 s | **Failed for two new Java groups** |

### Failures of pass 4

**28 records were stored twice, and 2,011 sends timed out,** all of one librdkafka producer. With 3 records per batch on the lossy
link, it drained its busiest partition more slowly than the outages filled it. Its delay rose from about 60 s in minute 14 to the
delivery timeout of 300 s in minute 29. A producer with the default batch size and a higher rate on that partition stayed within 38 s. The
client's log attributes all 257 epoch bumps to timed-out messages, and has no sequence error. This is the
[documented condition](../../docs/concepts/guarantees.md#conditions), but a backlog reached it although no single outage came near the timeout.
The workload was not changed, and the pass was not repeated.

**Two new groups had no assignment after 120 s.** One had joined within a second of a power loss. In a separate test, 217 new Java
consumers started while all brokers lost power, and 5 were still unassigned 55 s later. None of the five saw a disconnect, and the
one whose log was read was waiting for its JoinGroup response. A power loss resets no connection, and the client's timeout for that request follows
`max.poll.interval.ms` (300 s). Recovery after that timeout was not observed. The other group joined just before all brokers were killed,
11 s before a power loss; the same cause is possible but not shown.

### Not covered

- Stalls and I/O errors were injected in the process. Power loss tore no 4 KiB block and kept direct writes.
- WAL and checkpoint corruption, ranges lost on every replica, reassignment, forced elections, retention and clock jumps.
- TLS, several data directories, other clients, and rates above about 10,000 messages/s.

## Third independent check

A third model that wrote none of the product checked the version with substitutes, tail join, follower reads, the cluster's clock and compaction.
It used three controllers with 1 core, six brokers with 3 cores, and two client machines. Brokers had the default settings, except for fault injection,
`auto.create.topics.enable=false` and, where the table says so, a rack each. The librdkafka machine had 10 to 30 ms of delay and 2% loss.

### Promises and their checks

The checks of the [second check](#second-independent-check) stayed. These were added or replaced:

| Promise | Record and check |
|---|---|
| P1, P2, P3 and P6 hold with substitutes and incomplete replicas | In each round one broker is out for 14 to 26 s, and others fail while its substitutes serve and while it backfills. A broker's disk is lost while another broker is down, and a third fails during the backfill |
| An incomplete leader serves older records | Two consumers read from random old offsets, which must match the final log |
| Followers serve only committed records, and never `OFFSET_OUT_OF_RANGE` | Those two, two tail consumers, the compaction scans and some Java groups set `client.rack` |
| P5 | The old check, no acknowledgment while two assigned replicas cannot write, is wrong once substitutes exist. It now applies to a topic with a replica on each of the six brokers and `min.insync.replicas=5`. Other topics must acknowledge nothing while five brokers cannot write |
| A reassignment loses nothing, and finishes | Every 20 s, two partitions of each topic with three replicas move, the offsets topic included. A quarter of the moves get a cancellation |
| A record stays for `retention.ms` while a minority of the clocks is wrong | With 45 s of retention, no polled log start may pass a record that was sent less than 45 s before, and every partition must delete. One broker's or controller's clock is off by 10 minutes to 10 years, for 70 s of every 80. A third of the partitions have timestamps far in the past or future |
| Compaction keeps each key's latest value, no deleted key returns, and a tombstone stays for `delete.retention.ms` | 30% of the writes are tombstones, retained for 20 s. Three clients scan partitions throughout, and every scan is compared with the acknowledged writes |
| WAL and segment compression change no byte | Java runs with `--payload json` and `binary` |

### Runs

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit; seed | `74bd754`; 1 | `87e436f`; 2 | `cdfc948`; 4 |
| Minutes with faults | 9.5 | 9.5 | 9.5 |
| Racks; compacted topic | Yes; no | No; yes | Yes; yes |
| Process, disk and clock faults | 61 | 61 | 63 |
| Of those, disks lost or corrupted: brokers; controllers | 2; 1 | 3; 1 | 3; 1 |
| Partitions; slow networks or disks | 6; 3 | 6; 2 | 5; 2 |
| Power losses of all nodes; all brokers; one broker | 2; 1; 1 | 2; 1; 1 | 2; 1; 1 |
| Substitutes assigned; skips to the high watermark, at least | 12,228; 6,432 | 13,056; 6,991 | 11,714; 5,119 |
| Java histories passed | 15 of 15 | 15 of 15 | 15 of 15 |
| Records acknowledged to librdkafka on the main topic | 901,003 | 904,631 | 896,545 |
| Result | The retention poller stopped | Passed | Two consumers stalled |

The seeds of runs 1 and 2 belong to earlier versions of the schedule.

**Run 1 failed one check,** that every partition deletes. Its poller got no log start after the 64th second, so the run says almost nothing about retention.
The poller recorded no errors. A copy of it in run 2 got `FENCED_LEADER_EPOCH` for up to 25 s in a row, because librdkafka's admin client does not refresh
its metadata after that error. That explains gaps, but it was not shown to explain one of 500 s. From run 3 on the poller renews its client and
records errors; the check is unchanged. Run 1 also skipped a wipe, because the cluster did not become healthy within 35 s. Later runs lose a disk if
the cluster has been healthy at any time since the previous loss, which is the documented condition, and so also while it is degraded.

A deleted value that was added to a real scan of run 2, and a latest value that was removed from it, were both reported. The youngest record that
retention deleted in that run was 45.7 s old.

**In run 3, two librdkafka consumers with `client.rack` stalled.** The checker passed the run, because it had no bound on one consumer's delay.
A compaction scan stopped at offset 6,571 of 7,104 until its timeout of 60 s, in a healthy cluster, while other scans of that partition completed. A tail
consumer got nothing from two partitions for 62 s, until after the next power loss. Both stalls began within 3 s after all brokers had returned, and
neither client reported an error. 21,162 further scans and 48 tail consumers, under 14 power losses and 8 graceful stops, did not reproduce it.
Such stalls are now the violations `STALLED_SCAN` and `STALLED_CONSUMER`.

### Final run

Commit `bc72a72` ran for 30 minutes with seed 5, racks and compaction. It had 188 process, disk and clock faults, among them 7 lost or corrupted broker disks and 4 of controllers, 16 partitions, 6 slow networks or disks, and 11 power
losses: five of all nodes, two of all brokers, one of all controllers and three of one broker. One old disk was skipped. Counters show at least 39,898
substitutes, 22,814 skips, 5,900 redirects to followers and 9,463 refused proposals with a stale epoch. 1,686 moves started, and the cluster ended healthy.

**It failed three checks, and was not repeated.** Two have a fix, and one is unexplained.

| Promise | Result |
|---|---|
| P1, P2, P3, P6 | Held for 11,965,818 Java records and 2,773,528 of librdkafka, and in 1,679,338 replayed reads. 38 of 39 Java histories passed; the other failed only in its topic churn |
| P5 | Held: none of 121,113 sends with fewer than two writable brokers, or of 11,601 below `min.insync.replicas=5`, was acknowledged in that time |
| Retention | Held in 33,531 log starts, under 22 clock jumps |
| Compaction | Held in 3,431 scans, with 3,902,113 checks of a key |
| Committed offsets, deleted records, recreated topics | Held for librdkafka: 139,036 fetched offsets, 1,368 deletions, 1,623 generations |
| No operator is needed | Held: processes exited only on injected I/O errors |
| Clients progress | **Failed:** 14 stalls of consumers with a rack, and one consumer that hung |

**One librdkafka consumer with default settings and no rack hung for good,** at an outage of all brokers in minute 27. It read nothing from any partition in the remaining
four minutes, and did not finish closing. Its log shows one idle connection after the brokers had returned, and no attempt to connect after that one closed. The other
clients recovered, and no empty broker list was seen. That suggests a deadlock in the client, but it had no debug log and no stack was taken. It was [explained later](../bugs/librdkafka-deadlock.md).

**librdkafka consumers with a rack stalled on one partition,** 14 times for more than 30 s, and for up to 77 s. Eight of them were examined. In each, the follower that a consumer was reading from became
the leader and answered `FENCED_LEADER_EPOCH` with a leader hint. librdkafka 2.14.1 then moves the partition back to the old leader, and applies the hint on
another thread. If the two race, it keeps fetching from the old leader until the next election. `d4b4117` omits the hint for clients with a rack. On
one machine, eight consumers read 100 partitions from a follower that became their leader five times:

| Commit | Stalled, of 800, 7 s after each move |
|---|---|
| `bc72a72` | 151, 71, 136, 122, 139 |
| `8e0d145`, with the fix | 0, 0, 0, 0, 0 |

**The Java topic churn reported 90 violations, through a fault of its own.** During a network partition, it wrote generation 289 to the topic of generation 288. The
controllers' logs show no deletion or creation between the two. It deletes by an ID from Metadata, and takes `UNKNOWN_TOPIC_ID` and then `TOPIC_ALREADY_EXISTS`
for its own earlier attempts. A broker without controllers must have named the ID of generation 287; that response was not recorded. `e9c403e` makes it wait
for an ID that it has not deleted. Another model reviewed that as equally strict.

### Review of three changed checks

| Change | As strict? |
|---|---|
| The 3-record librdkafka producer skips sends at 2,000 unacknowledged records | **For safety, yes:** every send is checked as before, and its pipeline stays full. **For progress, no:** a broker that takes 7 of its 200 records/s would pass. The checker now fails if it skips more than half of its sends. It skipped 5% in runs 1 and 2 and 7% in run 3. The [comparison with Kafka](../bugs/librdkafka-backlog.md) ran once per case, but suffices to show that the client was the limit |
| `HANDOVERS` exempts batches without idempotence whose connection closes within 25 ms | **No.** With `LEADER_HINT_PERIOD_MS` set to 0, the old check failed 16 of 200 seeds and the new one none. A batch is now exempt only if the broker has also not led its partition for 150 ms, and the mutation `leader-hint-period` fails again. The checker's model wrote that correction, and no other has reviewed it. The product still reorders such a burst in a graceful restart, in 1 of those 200 seeds |
| `RepairTest` expects a sequence error for a retry into a lost range | **Yes.** It demands one exact error and that the next batch is appended at the log end. The mutation `lost-range-sequences` still fails it. The old result acknowledged a record that no replica had |

### Not covered

- Stalls, I/O errors and some full disks were injected in the process. Power loss tore no 4 KiB block and kept direct writes.
- Permanent substitutes, which start after 30 minutes; several wrong clocks at once; upgrades; WAL and checkpoint corruption; forced elections.
- `compact,delete`, and the [remaining case](../../docs/concepts/compaction.md#tombstones) in which a consumer misses a tombstone after an old disk. No run showed it.
- Latency, TLS, several data directories, other clients, and rates above about 12,000 messages/s.

## Fourth independent check

A fourth model that wrote none of the product repeated the [third check](#promises-and-their-checks), on machines of the same sizes, with racks and compaction. It added:

| Promise | Record and check |
|---|---|
| A broker that is lost for longer than the grace period is replaced without loss | `substitute.grace.period.ms` is 25 s. Some outages, wipes and old disks last 45 s, and a peer is killed while the permanent substitutes copy |
| `compact,delete` keeps each key's latest value for `retention.ms` | A second compacted topic with 45 s of retention gets the checks of both. A scan that the log start overtakes must be at an expired offset |
| A log start that a client has seen never decreases | Every poller of a log start |

Long-lived consumers now write debug logs, and the stacks of a client that hangs are saved. That [explained the last run's hang](../bugs/librdkafka-deadlock.md).

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Commit; seed | `c8297ad5`; 6 | `f821aa41`; 9 | `b3e85841`; 12 | `7650b7f5`; 12 |
| Minutes with faults | 30.5 | 28 | 30.5 | 30 |
| Process, disk and clock faults | 176 | 177 | 184 | 179 |
| Of those, disks lost or corrupted: brokers; controllers | 7; 2 | 8; 3 | 7; 3 | 7; 4 |
| Permanent substitutes that became replicas, at least | 3,802 | 1,725 | 3,163 | 2,034 |
| Java histories passed | 41 of 41 | 40 of 40 | 43 of 43 | 39 of 40 |
| Records acknowledged to Java | 12,266,439 | 11,234,881 | 12,032,310 | 11,740,329 |
| Records acknowledged to librdkafka on the main topic | 2,817,448 | 2,628,708 | 2,825,572 | 2,791,312 |
| librdkafka consumers that deadlocked | 2 | 3, replaced | 0 | 0 |
| Result | **Failed:** the deadlocks, and one log start decreased | **Failed:** a wrong check | **Failed:** two partitions of one consumer stalled | No product fault; **one Java history failed** through its generator |

Each run also had 13 network partitions, 4 slow networks or disks, and 10 power losses: 4 of all nodes, 2 of all brokers, 1 of all controllers and 3 of one broker.
Run 1 had 3 of all nodes, in two steps each, and 3 of all brokers. In run 3, these faults began only in minute 6. Runs 1 and 3 each skipped one old disk.

**Run 1.** Two tail consumers deadlocked, and their stacks showed the client's lock cycle. One polled log start fell from 1,951 to 1,929. The guarantees allowed that on
that commit, and the check was added afterwards, when `de07a7e3` had removed the condition.

**Run 2** reported 8 stalls of 31 to 35 s, all in one event. The consumer that serves as the reference got records just before the brokers were killed, and those with a rack did not.
Six partitions then had no leader for 28 to 34 s. One broker was without power for 35 s, so their recovery elections waited `recovery.election.wait.ms`, and
kills of two other brokers appear to have restarted that wait: the elections came 10 s after the last one had returned, or when the first did. The consumers read within about a second of the elections.
So the check measured an outage, not follower reads. `a486eb53` keeps the limit of 30 s, and accepts a longer delay only if the reference also got nothing from that partition for all
but 10 s of it. Another model reviewed that, and the recorded history passes it.

**Run 3** found a real stall of 36 s, in one consumer with a rack. When a Metadata response races with a partition's move to or from a follower, librdkafka 2.14.1 fetches from one broker
while it records another, the leader. It then takes `NOT_LEADER_OR_FOLLOWER` for no reason to move, and neither is an unchanged leader in Metadata. Only the next election ended it.
`d4b4117` had removed one trigger of that race, the leader hint. The client handles a preferred replica before the error and always moves, so `7650b7f5` names the leader there when the client's
epoch is current. On one machine, eight consumers that refresh metadata every 4 ms read 100 partitions from a follower that became their leader eight times:

| Commit | Stalled, of 800, 7 s after each move |
|---|---|
| `b3e85841` | 0, 0, 0, 17, 0, 3, 17, 14 |
| `7650b7f5` | 0, 0, 0, 0, 0, 0, 0, 0 |

**Run 4** repeated run 3's schedule with that fix. The librdkafka history passed every check, and the cluster ended healthy with no process exit.

| Promise | Result |
|---|---|
| P1, P2, P3, P6 | Held for 14,531,641 records, and in 2,174,463 replayed reads |
| P4 | At least 10,944 proposals with a stale epoch and 168 for deleted topics were refused |
| P5 | Held in 93,627 sends with fewer than two writable brokers, and 11,168 below `min.insync.replicas=5` |
| Retention; compaction; `compact,delete` | Held in 34,057 log starts under 22 clock jumps; in 3,691 scans; in 3,807 scans |
| Committed offsets, deleted records, recreated topics | Held in 140,788 fetched offsets, 1,447 deletions and 3,692 generations |
| Follower reads | No stall, and no delay needed the exception for an unavailable partition |

**One Java history reported `UNAVAILABLE`:** its group had read everything, but 493 records stayed uncommitted for 120 s. All nodes had lost power as its load ended. The coordinator completed nine
rebalances of that group meanwhile, and a query after the run found its committed offsets at the log end in all 24 partitions. So the last commit was stored, and its response was lost.
The generator's `GroupMember` commits only positions that it has read since its assignment. After the rebalance it resumed at the end, read nothing, and never repeated that commit.
A member now repeats the commit at which it resumed, if its group has received every record below it (`ReadChecker.getPosition`). **The run was not repeated on separate machines.**

### Rolling upgrades

On one machine, three controllers and four brokers were upgraded node by node under two checked loads of 3,000 messages/s in all, one of them without idempotence or retries.
Then a broker was wiped and all nodes were killed. No node logged an error in the last two.

| From; to | Under load | Records read back | Result |
|---|---|---|---|
| `fe0454a`; `c8297ad5` | The first five nodes only, because the machine was slow | 603,949 | Passed |
| `fe0454a`; `b3e85841` | Everything, including the rise to cluster version 2 | 1,075,089 | Passed |
| `43dbb9b`; `b3e85841` | The upgrade, but not the last kill | 1,084,476 | Passed |

### Left from reading the changes

Neither was reproduced.

- A refused probe counts as proof that a broker has ended. A firewall that rejects connections looks the same, and would release a deleted topic's name while that broker may still serve it.
- `OutOfRangeChecks` keeps a query's arrival time by offset for 10 s. If its client does not ask again, a second client at the same offset is answered on the earlier confirmation.

### Not covered

The [earlier list](#not-covered-1) still applies, apart from permanent substitutes and `compact,delete`. The grace period was not the default. Upgrades ran on one machine, with Java clients only.
