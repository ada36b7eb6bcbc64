# The simulator: checks and findings

## Problem

Data loss needs several faults in a short window, and replication repairs most single-replica bugs before a client can
see them. A checker that only compares what clients sent and received would pass with safety rules missing.

## Decisions

- **Check premises, not only outcomes.** The simulator sees all nodes at one instant, so it checks what each election
  relies on, whether or not one happens. With only the ISR premise, removing the durable admission condition or the
  reassignment's copy rule went unnoticed in 750 seeds. After adding the premise of recovery elections, together with
  disks of lastingly different speeds, 61 and 12 of 1,500 seeds failed. The two changes were not measured separately.
- **Find durable copies by content.** Each batch carries a signature and an ID, and every block that reaches a simulated
  medium is scanned for them. This is independent of the file formats and of what storage claims. It does not show that
  recovery would find the bytes, so `DiskChecker` compares each restart with the positions reported before it.
- **Model the consensus log instead of running Raft.** Ratis owns threads and clocks. One global sequence with late
  learners produces what the controller must tolerate: lost suffixes, unaware deposed leaders and snapshots.
- **File operations take no time.** Latency belongs to the I/O loop, so blocking code runs unchanged. A crash inside an
  operation is an `Error` that unwinds the task.

## Removed safety rules

Each rule was removed alone, on the code of the day. A range of 150 seeds ran first, then more if none failed.

| Removed | Failed seeds | Main check |
|---|---|---|
| O_DSYNC on the WAL | 150 of 150 | Durable copies at acknowledgment |
| k durable copies in the high watermark | 132 of 150 | Durable copies at acknowledgment |
| Waiting until the ISR has received | 136 of 150 | ISR members hold committed data |
| Union with the proposed ISR | 6 of 150 | ISR members hold committed data |
| Durable epoch marker in follower reports | 2 of 750 | New leader holds committed data |
| Epoch in the comparison of recovery answers | 1 of 150 | Committed offset reused |
| ISR removal at registration | 17 of 150 | ISR members hold committed data |
| Partition epoch check | 48 of 150 | Outdated proposal accepted |
| Broker epoch of an admission | 1 of 150 | Outdated proposal accepted |
| Admission needs the target durable | 61 of 1,500 | Recovery premise |
| Admission needs the high watermark received | 6 of 150 | ISR members hold committed data |
| A duplicate waits for the commit | 58 of 150 | Durable copies at acknowledgment |
| Producer state rolls back with truncation | 2 of 150 | Committed offset reused |
| Truncation lowers the durable position | 1 of 150 | Recovery keeps what was reported durable |
| Directory ID in recovery answers | 10 of 1,500 | ISR members hold committed data |
| Witness | 1 of 750 | ISR members hold committed data |
| n - k + 1 intact answers (n - k instead) | 2 of 150 | ISR members hold committed data |
| Lowest k in recovery | 1 of 750 | ISR members hold committed data |
| k copies among a reassignment's targets | 12 of 1,500 | Recovery premise |
| Sync of segments at a checkpoint | 33 of 150 | Undamaged disk is readable |
| Sync of the segment directory | 27 of 150 | Undamaged disk is readable |
| Sync of the checkpoint | 61 of 150 | Directory ID is kept |
| Sync of the recovered WAL | 5 of 150 | Durable copies at acknowledgment |
| WAL payload checksum | 4 of 750 | Exception in recovery; corrupt batch read |
| Checksum of cold reads | 1 of 150 | Corrupt batch read |
| A recreated topic starts above old epochs | 50 of 150 | Metadata epochs |
| Refusal of writes below k | 62 of 150 | Append with too few replicas |
| Broker epoch of a proposal's sender | **0 of 750** | Registration also raises the partition epoch, which refuses the proposal |
| Broker epoch of a recovery answer | **0 of 1,500** | Not reached: a replica must answer, restart with a shorter log, and win before it answers again |

The simulator also did not find that a replica from a wiped disk could win a recovery election with data that was only in
its memory. Code review found that first. Bugs that need three specific faults are better left to the models in `spec/`.

## Product bugs found

All of them stopped progress; none lost or changed a record.

1. **A directory that was full when it opened stayed offline** (3 of 2,000 seeds). A new or damaged directory writes its
   identity during recovery, and ENOSPC was treated like an I/O error. Opening now waits for space.
2. **A corrupt range below a peer's log start was never repaired** (5 of 12,000). Repair needed the first batch of the
   range, which the peers had deleted, so the records after it stayed unreadable. The response now carries the peer's
   start offset.
3. **Uncommitted data that filled a directory's memory deadlocked its followers** (1 of 8,000). Catch-up data is logged
   before the high watermark that covers it, so a restart recovered it as uncommitted. A follower without capacity did not
   subscribe, and so never learned the high watermark. With up to 30 partitions and large batches, 17 of 400 seeds were
   blocked. Three changes together brought that to 0: a follower with uncommitted data subscribes regardless of capacity,
   it reports before it unsubscribes, and an ISR member without uncommitted data may take one batch from a reserve. The
   first alone left 14 of 600 blocked, some of them by the next bug. The reserve is capped, so this is no proof of
   progress. One run in 16 now has this shape.
4. **Catch-up degraded its own directory, again and again** (2 of about 29,000). The credit in flight exceeded the
   degraded threshold, and each relapse doubled the healthy period. First guess: an artifact of a 1 MiB window on a 128 KiB
   budget. But windows are per session and nothing bounded their sum, so replicas outside the ISR now stop at half of the
   pinned limit. The effect on catch-up throughput at production sizes is not measured.
5. **The same deadlock with the ISR below k** (seed 14462, the only failure of seeds 1,001 to 51,000). Nothing commits
   until a follower is admitted, and it must first receive the leader's whole uncommitted suffix. Such a follower may now
   use the reserve too, and catch-up credit is no longer withheld for memory that no disk write would release.

## Checks that were wrong

- The append timeout was checked with two timers, and a pause could use up both. It now counts the loop's running time,
  with the same limit.
- Readers polled after `PENDING` instead of using the replica's listener, so with many readers a window was evicted
  before each poll. They now retry from the listener, as the interface asks.
- Recovery could be declared while a graceful restart was still in progress. It now also waits for that.

## The Kafka front end and groups in the simulator

### Problem

50,000 seeds passed on a release that acknowledged records it never stored, reordered a producer at a handover, and kept clients on a
broker that was cut off from the controllers. The simulated clients called `Partition.append`, closed their connection at any error and
refreshed their metadata at every step. No stock client does that, and each of the three faults depends on what they do instead.

### Decisions

- **`EmbeddedChannel` over the existing simulated connections**, not a second network model. Partitions, resets, half-open connections
  and power loss then apply to clients as they are. The channel reports its closure in a later task, as a socket does, and has a
  sequential ID, because Netty's random IDs would decide the closing order of a channel group.
- **One producer with a policy per client.** The facts come from the sources of franz-go (`sink.go`, `producer.go`, `metadata.go`), Sarama
  (`async_producer.go`), librdkafka (`rdkafka_request.c`, `rdkafka_broker.c`) and the Java `Sender`. The Java accumulator's queue order and
  each client's choice of a metadata broker are from memory; the former agrees with the reversal seen on real processes.
- **Scenarios instead of weaker checks.** After a crash, the Java client without idempotence reverses its own batches, and no broker can
  prevent it. So the order of retries is checked in runs with one planned handover or disk stall at a time, and the 5 s bound in runs whose
  only fault is the cut. The other runs check the order of the batches that were sent once on one connection.
- **No topic ID in the history of a batch.** Produce below version 13 goes by name, so a retry can land in a recreated topic. An
  acknowledgment must fit one of the topics that have had the name.
- **Two direct calls remain.** The replica reader reads any follower, and the log trim needs the leader epoch that acknowledged it.
- **Probes are required by frequency.** Any change moves the schedules, so a probe that one seed in 100 reaches would fail the build at
  random. 100 seeds must reach those that at least a tenth of the seeds reach, and 10,000 those that at least one in 300 does.

### On the released code

The simulator of this change, applied to fe0454a, with `--count 100 --scenario NAME`:

| Scenario | Failed seeds | First seeds | Message |
|---|---|---|---|
| `SEQUENCE_RESTARTS` | 89 | 1, 2, 3 | 70 acknowledged by `DUPLICATE_SEQUENCE_NUMBER` but not committed; 19 acknowledged at another batch's offset |
| `HANDOVERS` | 45 | 1, 3, 5 | A batch is reordered; always that of a Java producer without idempotence |
| `CONTROLLER_ISOLATION` | 70 | 2, 5, 7 | No success for 5 s: 69 producers of all four clients, 1 consumer |
| `TIME_RETENTION` | 59 | 4, 5, 8 | The log start passed a record younger than `retention.ms` |

The 19 were not in the report of the fault: a restarted batch with the sequence and count of one of the last five got that one's offset.
These runs precede the ApiVersions request, racks and the tail-only consumer, so the seeds have other schedules now.

The cost is small. 100 seeds took 15 s on 4 threads before and 17 s after, on a busy machine, with 10.2 and 9.2 million events. A profile
is flat: no method has more than 5%.

### Product bug found

**A consumer that was caught up never left a deposed leader.** A fetch session does not read an idle partition until the replica's
listener runs, and nothing runs it when a lease expires. The consumer got empty successes for as long as the broker was cut off. A check
that the reported high watermark is not stale showed it first (8 of about 600 seeds). The 5 s bound had missed it, because it counted an empty
response as a success, and because consumers that also sent ListOffsets were redirected by that. With both corrected, 34 of 80 seeds of
`CONTROLLER_ISOLATION` failed, after the producers' side was already fixed. Now a session reads all its partitions while the broker has no
lease from the controller: 0 of 100. A timer that notifies the listeners would also work, but costs a timer per shard for the same reads.

### Checks and models that were wrong

- `min.insync.replicas` copies were required at the first read of a batch. Listeners run after a delay, so the setting could rise between
  the commit and the read (1 of 400 seeds). The check now needs the same partition state before and after the commit.
- The order of retries was also required of a burst that met a stopping broker's closed socket (1 of 500 `HANDOVERS` seeds). The broker
  cannot answer those, and the Java client reverses them. Batches whose connection closes within 25 ms of their sending are exempt,
  if that broker has not led the partition for 150 ms; see the [review](fault-testing.md#review-of-three-changed-checks).
- franz-go was modelled as never refreshing its metadata after a disconnect. It does, from its backoff, at most every 5 s.
- The producer state was checked only on the leader that a producer sent to. With the new clients, 60 seeds missed the mutation
  `producer-snapshot`, which seed 2 used to find. It is now checked on every replica that has committed the producer's batches: seed 25.
