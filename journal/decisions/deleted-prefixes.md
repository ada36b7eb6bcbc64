# A log start never falls

## Problem

Release 0.3.0 reverted a deletion that the winner of a forced election had missed: followers lowered their log start and backfilled. Three tests of known issues showed the
result. The records vanished again under a successor, they became a lost range if the winner lost its disk, and the highest log of a log search served them again.
Two further faults share the cause that only logs knew a log start. A new leader showed its start while a replaced one still served lower offsets, and a fetch
of expired offsets waited for as long as the replicas could not commit the new start.

## Decision

DeleteRecords stores `(leader epoch, offset)` in `PartitionInfo.deletedPrefixes`. Every leader applies the part that its log has in epochs up to that epoch.

| Option | Result |
|---|---|
| One offset, which a forced election caps at the winner's log end, as first designed | Rejected. A restored backup can precede that election. Its uncapped offset then deletes acknowledged records at the reused offsets |
| One pair, which the next deletion replaces | Rejected. After a deletion at a lower offset, a second forced election of the old log reverts the first. Spin: `no-earlier-prefixes`, 272,155 states |
| A list of the pairs that no other includes | Chosen. No election changes it. It has one element unless a forced election has shortened the log |
| Raise the partition epoch with each deletion | Rejected by reading: each deletion would invalidate the open ISR proposal and every follower's report |
| Store retention too | Rejected: one entry per segment and partition |

A forced election and a log search add the highest log start of their candidates, up to the prefix that a marker ID proves common. That replaces the round trip in which
the winner stored the offset before the election. A follower that returns later reports its start, and the leader adopts it.

The leader adopts nothing in the offsets topic, or without a marker ID. That follower quarantines its log and copies the leader's.

## Forks

"Epochs up to that epoch" was too wide. Broker 3 wins a forced election with 10 of 20 records, appends 5 and deletes up to 15. A second forced election restores the
20 records, all of epoch 0, and deleted offsets 10 to 14, which no request had named. The model had exempted discarded records from its assertion.

| Option | Result |
|---|---|
| Store the end of every epoch in the deleting leader's log | Exact, but grows with every election |
| Cap the stored prefixes at the second election | Rejected by reading: a third election can restore the first winner's log, and its deleted records with it |
| Store the winner's position with each forced election, and follow these forks back from a prefix | Chosen. 16 bytes per forced election. `DeletedPrefixesTest` compares it with sets of records; Spin: `no-forks` |

## Leases

| Option | Result |
|---|---|
| A new leader always waits 1.1 s before it shows its log start | Every handover would delay ListOffsets |
| Every replica tracks who left the ISR, and the log start that it received from its leader | Chosen (`StaleReaders`). A handover waits for nothing, and neither does a failover from the leader that sent that start |

A skipped partition epoch and the opening of a replica count as a departure with an unknown log start.

## A log start that cannot commit

The design proposed to free segments only after the commit. That needs a second log start in storage, and still fails on a full disk. Instead, the leader sends its
log start to the controller once a client waits for it. A prefix in the metadata commits after one lease, because a follower serves no reads until it has applied it.
Without a controller the fetch still waits, but then nothing new expires.

## Wrong guesses

- I first made a trimmed follower of the offsets topic wait for the leader's backfill. That topic never skips, so its logs have no absent range, and the wait was removed.
- The order rule for admin requests removed the tolerance of 1 s. With it gone, any batch between the arrival and the shard's task would have failed offset -1.
  Batches within the arrival's resolution of 50 ms now count as concurrent.
- The three-broker model took 567 s and 99,825,095 states, so it is a full check.

## Checks

- `FORCED_ELECTIONS`: seeds 1 to 300 pass, with 4,277 forced elections. If leaders ignore the prefixes, 7 of the first 10 fail.
- On real processes, librdkafka deleted and polled log starts under load, through 6 kills and pauses. No log start fell, in 109 deletions and 159,996 records.
  It returned its placeholder -1001 without an error for 31 ListOffsets calls during the faults. The first run counted those as falls; their cause was not traced.
- The median deletion took 545 ms, since a request on an idle connection waits 500 ms for a close.

## Fixes that were designed and not built

All were judged by reading.

| Limit | Design | Obstacle |
|---|---|---|
| A forced winner serves expired records | Store a log start in the metadata while any replica is out of the ISR | Expiry would need a controller during each outage of a broker, and an old disk would still have missed it |
| | A follower whose start is above the divergence continues from an empty log at the divergence, and reports that | It would lack the leader's open transactions and producers there. It helps only once that follower returns |
| A forced election has no fork | The deleting leader sends the boundary at the last forced election | It fixes only the last election of 0.3.0. After a loss of metadata nobody knows which epochs were forced |
| | It sends every epoch boundary as a fork | A forced winner may have an uncommitted epoch that the other logs lack. Its false fork would hide their records from a deletion and from a restore |
| | Each prefix stores the deleting log's own epoch ends | Exact, and the one to build. It changes the partition record and the catalog |

## Limits

- A forced winner serves expired records until its retention check or a peer's return. A follower whose start is above the divergence resets its log without reporting it.
- A forced election of release 0.3.0, or one in lost metadata, has no fork. A later deletion covers the records that it discarded, if another election restores them.
- A follower of the offsets topic cannot copy past a range that is corrupt on the winner until that is repaired or lost.
- The simulator's scenario has no retention, no groups and no wiped disks.
