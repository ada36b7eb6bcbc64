# Assumptions about clients, libraries and Linux

## Problem

Our tests and the simulator model clients, disks and libraries as their authors understood them, so they cannot find a
misunderstanding. A model that had written none of the code compared it with the sources: kafka-clients 4.4.0, Ratis 3.3.0,
JDK 25, and the development branches of librdkafka and Netty 4.2. *Run* means reproduced before the fix; *read* means
derived from a source or from known kernel behavior.

## Kafka clients

| Assumption | Finding | Evidence | Change |
|---|---|---|---|
| An expired producer continues after `UNKNOWN_PRODUCER_ID` | librdkafka continues only if that is the batch's first error. We always sent a retriable error first, so it always failed fatally: after a day of silence on a partition, or when a topic was recreated | Run: 2.14.1 in both cases, 2.0.2 in `ProducerExpirationIT` | The retry is accepted |
| A sequence error for a batch behind a refused one is harmless | True in Java. librdkafka raises its epoch and renumbers the unacknowledged batches of all partitions, so those that were appended are stored twice | Read; the simulator reaches such a gap 47 times in 1,000 seeds | The gap is retriable for 10 s after the refusal |

Options for the expired producer:

- **Accept any sequence at once.** A new producer's second batch could overtake its first.
- **`UNKNOWN_PRODUCER_ID` at once for IDs up to the highest expired one.** Still fatal in librdkafka after any retry, and for a
  recreated topic.
- **Refuse once, then accept** (chosen). `SequenceGaps` also sees the replica's other refusals, so a batch is not accepted
  while an earlier one is being refused. It does not see a refusal before the replica exists. Overtaking remains possible if
  two connections each lose the first batch that way and then deliver the second.

At first, any other gap got `OUT_OF_ORDER_SEQUENCE_NUMBER` at once. A [fault run](fault-testing.md#final-pass) then found duplicates,
so every gap became retriable once. That was not enough, and the overtaking lost records; see [Sequence gaps](sequence-gaps.md).

No mismatch: the other Produce errors, and those of Fetch, ListOffsets and OffsetForLeaderEpoch, against both clients; those of
FindCoordinator, JoinGroup, Heartbeat and the offset APIs against librdkafka. Other clients were not read.

## Heap of Produce and Fetch

Both were exempt from the heap limit. Four Fetch requests of 1 MB for 60,000 missing partitions ended a broker with a heap of
128 MiB (run). Closing the connection, as for other APIs, would hurt ordinary clients, so they now wait, as frames, for a budget.

- One budget for both would let long polls delay writes, so each has its own.
- Counting only large requests would miss 1,024 pipelined small ones. Counting all would let two stalled disks block every
  producer, so a connection with nothing in progress may always send one small request.
- The budget alone was not enough: 20 such Produce requests in a row still ended the broker. The retry fence retained each
  refused partition, and a cancelled periodic timer retained the closed connection for 10 s.
- Strings in a Produce frame could reach 100 MiB. They now have the 16 MiB limit of other requests.

A client that keeps the Fetch budget exhausted with long polls delays other large fetches.

## Netty

No mismatch in ownership: failed and void writes, removed handlers, moving a channel between loops, and the frame that several
shards read through `nioBuffer`. With `autoRead` off, epoll still reads what the socket holds when the peer closes, which the
socket buffer bounds. Netty reads the receive allocator once per channel, which `ReplaceableReceiveAllocator` handles.

All 56 integration tests passed at the `paranoid` level without a report. Netty reports a leak only after a collection and a
further allocation, hence the periodic collections. With the release in `RecordBuffer.releaseBuffers` removed,
`ProducerExpirationIT` failed with leak reports.

Left as is: a frame is a slice of a read buffer of up to 1 MiB, but only its own bytes are charged to the request budget.

## Ratis

| Assumption | Source |
|---|---|
| The flush index rises only after the sync, and with `forceSyncNum` 1 each entry is synced alone | Holds: `SegmentedRaftLogWorker.flushIfNecessary` |
| Our directory sync completes before the flush index rises | Holds: it waits for the state machine's `flush` |
| Truncation lowers the flush index | Holds: `TruncateLog` |
| A ready leader has applied all earlier entries | Holds: `checkReady` runs when its first entry is applied |
| A failed write stops the log | Holds, unless the task ends below the last written index. A failed truncation is then only logged, but the write that always follows fails an index assertion and closes the server |
| A truncation is durable | Does not hold; see below |

**Truncation.** `TruncateLog` deletes the later segments, shortens one file without a sync, and renames it to its new end index.
The next entry goes to a new file, and our directory sync precedes its acknowledgment. So the names are durable by then, but the
length is only on a file system that commits metadata in order. Removed entries could thus return in a closed segment. They were
never replayed, so Raft's safety held: `LogRecovery` reported corruption. But the member then discarded a log with acknowledged
entries, so one power loss could cost both followers their logs. Recovery now takes the end index from the name and truncates
again (read; `LogRecoveryTest` builds that state, which no run has produced). Ratis has no callback between its truncation and
its rename, so a sync could not close the window. A crash in the middle of the operation can still leave a gap or a short segment,
and that member rebuilds from its peers.

## Linux

| Assumption | Finding | Evidence | Change |
|---|---|---|---|
| Every ancestor of a new directory can be synced | SquashFS and procfs return `EINVAL`, so no broker started below such a root | Run | Stop at the mount point. Controllers now sync ancestors too |
| `ENOSPC` has an English message | The JDK uses the locale's, so under `de_DE` a full disk would count as failed | Run: the message | The launcher sets `LC_MESSAGES=C` |
| No usable space means full | ramfs reports no size, so its brokers refused all writes | Run | A size of 0 means unknown |
| A later sync through another handle reports a failed write | Without `O_DIRECT`, the error is lost if the inode is evicted first, and a checkpoint would then free the WAL | Read | The fallback syncs each write, and logs a warning |
| A sync at start-up makes readable data durable | After a failed sync the pages are clean. Ratis always uses the page cache | Read; in an attempt, ext4 became read-only instead | `LogRecovery` rewrites the open segment |
| A refused lock changes nothing | Closing any descriptor releases a POSIX lock, so a directory that was listed twice through a link lost its lock | Read | That descriptor stays open |

A broker without `O_DIRECT` has the same start-up problem as the controller had. It is documented instead, since synced WAL
blocks are never rewritten.

Clusters of three brokers and three controllers ran at 3,000 messages/s under random faults on Linux 7.3. The host was
overloaded, so they give no latency figure. The XFS runs used the loop-disk rig with `mkfs.xfs` in place of `mkfs.ext4`.

| File system | Faults | Records verified | Violations |
|---|---|---|---|
| XFS | Stall, I/O error, full disk, wipe, power loss | 342,599 | 0 |
| XFS, bulk workload | The same, kill, cold cache | 369,028 | 0 |
| XFS with 16 KiB blocks, where the JDK refuses our direct I/O | Stall, I/O error, wipe, power loss, cold cache | 369,028 | 0 |
| ramfs, which has no `O_DIRECT` | Stall, pause, wipe, old disk | 279,028 | 0 |

`LocalDiskTest` and `LogRecoveryTest` pass on all three. Three earlier XFS runs failed as `UNAVAILABLE`. First guess: slow
catch-up. But a wiped broker caught up in about 9 s on both XFS and ext4. The cause was the generator's probe topic, whose only
replica a later fault wiped. It now has two.

## Fuzzing

Each of the ten targets ran for 10 minutes on one core, from 186,628 inputs (controller) to 29 million (message codecs).
The only report was the target's fault: in `LeaderFuzzTest`, a forged subscription for the next leader epoch displaced the real
follower, because the election came before the leader saw the forged connection close.
