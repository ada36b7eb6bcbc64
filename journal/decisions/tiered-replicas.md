# Tiered storage: the replicas' side

The protocol is that of [the model](tiered-storage-model.md), and [the objects](tiered-storage-objects.md) have their own record.

## Problem

A replica must count offsets that only the store has as a copy, through crashes, rollbacks and elections. Eviction deletes the last local copies, and deletion is where this code has lost data before.

## Decisions

| Subject | Decision | Alternative, and why not |
|---|---|---|
| Eviction | A `REPLACE` entry whose segment is a hole. Recovery already handles a replacement of offsets that no checkpoint has listed | A WAL entry of its own would repeat that logic |
| Remote | Derived: a hole that the head covers. A read of the log still gets `ABSENT`, and only `ReplicaReader` asks the store | With a new status, each caller that forgot it would be a bug. Now it waits or skips |
| Adoption | Only within the *committed* offsets, which is stricter than the model. The stream sends a head after the entry that commits it | A head within the log end would have to commit records |
| WAL bypass | No upload, adoption or eviction during one | A deferred entry could precede the batches that it covers |
| Heads of followers | Every range response carries the head. A subscription does not | A new leader needs a peer's head only for offsets that it lacks, and for those it sends range requests. Otherwise it repeats a few objects |
| Lost ranges | The head lists them. They are never remote and never evicted | Only in the footer: a replica that had or regained those records would evict the last copy |
| Retention | The log's own rule stays, since it is a lower bound and needs no store. `RemoteRetention` adds the objects | One rule for both would stop all deletion in an outage |
| Commit times | An upload ends at the offset that was committed before the latest reading of the cluster time. Without a controller its time is unknown, and a later object's time bounds it. The same covers a new timeline | Restamping in the head needs more state for the same result |
| Tail join | The leader uploads at the first lease after the admission. The follower backfills after 10 s, or at once while the store fails | An immediate backfill copies up to 16 MiB per partition that the leader uploads anyway |
| Transactions | Uploads end at the last stable offset. Each replica keeps its own index of aborts, so `read_committed` needs no footer | |
| Quarantine | A `_discarded.remote` file names the newest object | The discarded records may not fit on the disk |

## What the simulator found

`--tiered` adds a store with faults to any scenario. About 3,800 seeds of the default mix, 1,100 of `FORCED_ELECTIONS` and 320 of other scenarios ran during the work. The last 600, after all fixes, pass.

| Seed | Finding | Fix |
|---|---|---|
| 23 | A lookup of the maximum timestamp found nothing. The hole's maximum was below the lookup's start, and the tail cache still had the evicted batches | Such a search fails, and then asks the store |
| 379 | The final reads took over 60 s. Each chunk descended from the head, through footers that other readers had displaced | A reader continues from its last object |
| 750 | The same, with pauses of 640 ms at a latency of 5 ms. The first reader of a chunk freed it, the others loaded it again, and those loads held the memory | A chunk stays until the end of the notification |
| 1536 | A consumer waited for a leader with a stalled disk, whose peers had evicted the offset | Such a leader also reads the store |
| 1059, forced | The checker's own: it visited objects by end offset, and missed one of a new history | It visits them by base offset |
| 3240 | The checker's own: it did not know a log start that only the metadata had | It now checks those too |
| 3154, forced | Not tiering: a replaced ISR that was cut off served records that the forced leader had deleted. That is a [stated limit](../../docs/concepts/guarantees.md#protocol-limits), which the check does not exempt | None |

Each of the 16 `tier-*` mutations of these classes fails a test. Twelve also ran on 25 seeds, which noticed six: the others need a rare order of events, or meet a second check.

## A full disk

`tools/tiering-benchmark full-disk`, with 5,000 records a second and the store paused for 80 s. No run had a violation, and each recovered unattended.

| Tiered writes are refused without spare space | Disk | Failed offset commits |
|---|---|---|
| While the store is unavailable | 512 MiB | 7, all after the outage: the waiting producers filled the reserve before the first eviction |
| Also until the log has evicted what that outage had left | 384 MiB | 81: the disk was full before the first request had timed out, and again afterwards |
| While the log has a segment that it can upload or evict, or the store is unavailable | 384 MiB | 1, in the catch-up. Writes later paused for up to 2.7 s, probably because so small a volume loses its spare space before the 80% at which eviction starts |

## Wrong guesses

- Seed 379 looked like a simulated store with too little memory for its load. The reader was at fault, and the memory stayed.
- One run with a pause of 60 s did not fill a disk of 512 MiB that another had filled in 32 s. The likely cause is that compression is suspended on busy cores.
- Two tests expected a read from the store and got one from the tail cache, which keeps evicted batches until it needs their memory.

## Not done

- A partition uploads one object at a time, so its rate is bounded by one PUT and its verification. That bound was not measured.
- A missing object stays a retriable error. It does not become a lost range, as the model's record proposes for a restored disk.
- No listing precedes the declaration of a loss. A replica's head prevents it, but an object that no replica has adopted does not.
