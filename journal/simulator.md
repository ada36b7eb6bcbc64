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
