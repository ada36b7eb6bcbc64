# A slow disk does not move the leader of a producer without idempotence

**Problem.** Any client that waited for the degraded disk moved the leader, unless a producer was pipelining at that moment. An idle producer's next burst was then
rejected and could be reordered.

**Rule.** The leader stays while such a connection is open. `DiskWaits` and the detection of pipelining are gone. Only idempotent batches use the memory reserve.

**Where the design was changed.** It ended the deferral only after 15 s without any commit. But idempotent batches commit from the reserve, and a throttled disk commits
slowly, so a held batch would reach its rejection at 20 s or its client's timeout, and both reorder. The deferral therefore also ends once a held batch has used three quarters of that time.

## The move after 15 s

It is an ordinary handover, so [forwarding for all connected clients](acknowledged-forwarding.md) is the rule against its reordering. Real processes with 32 MiB of memory ran
Java 4.4, kafka-python with both client IDs, librdkafka with small and 4 KB records, and an idempotent librdkafka, at 250 records/s each. The idempotent topic moved after about 4 s,
and the others after 35 s. No run had a duplicate or a failed send.

| Version | Fault | Inversions per run |
|---|---|---|
| First | Writes stall for 40 or 60 s | 4 (4 KB records), and 0 twice with fewer clients |
| The leader waits for a forwarder's backlog | Writes stall for 60 s | 0 |
| The same, sharing the cores with a second cluster | 40 KB/s | 9 (4 KB records) and 1 (Java) |
| A backlog in the socket is forwarded | 40 KB/s, beside two simulator threads | 0, 0 |
| The same | Writes stall for 60 s | 0 |

The inversions were not traced. By reading, requests that had waited unread for over 1 s were rejected or cut off by the close while their predecessors were forwarded.
A request now counts as old as the suspension of reading, and is forwarded within its client's timeout.

The move was still subject to the [limits of a handover](retry-order-limits.md). A [bypass of the WAL](wal-bypass.md) has since replaced the reserve and the timer of held batches.
