# ISR members kept different log starts after a forced election

**Found by** a tester (a model). The winner of a forced election had missed a DeleteRecords up to offset 500. With all replicas in the ISR again, consumers
read offsets 0 to 499, which vanished at the next handover.

**Cause.** A returning follower kept its log if its start lay within the prefix that it shares with the leader. That start was from the discarded history,
a log start never fell, and a stream carried one only from the leader to the follower.

**Fix.** A stream from a position before the forced election begins with a `LogOutline`: the leader's start, first absent offset and epoch markers.

- If the leader has all the deleted offsets, the follower lowers its start in one WAL entry, ahead of the election's marker, and backfills them.
- Otherwise they could become a lost range, or stay absent while a dead replica is awaited. The follower keeps its start and reports it, and the leader adopts it, as its backfill would.

**Rejected designs.**

| Design | Problem |
|---|---|
| The leader always adopts the follower's start | The deletion can depend on discarded records: `retention.bytes` counted them, or they were the snapshot for which the group log was trimmed. |
| The follower quarantines its log and copies the leader's | Under retention that is the usual case. It also removes the copies that an incomplete or corrupt leader needs. |

**Cost.** A WAL entry and a replication entry in version 3. The follower is incomplete until it has copied the deleted records, or retention deletes them
again. An incomplete winner still adopts a deletion that counted discarded bytes.

**Tests.** `DiscardedLogStartTest`, and `RollbackTest.lowersTheStartAndBackfillsTheDeletedOffsets` with power losses. The simulator and the models were not extended.
On real processes, a consumer read 1,000 records after the election and 500 after each of two handovers. With the fix it read 1,000 each time.
