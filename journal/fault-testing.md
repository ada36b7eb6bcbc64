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
