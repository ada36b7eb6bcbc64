# Markers without IDs hid the different records of two histories

**How it showed.** Under 0.1.0 or 0.2.0, two metadata histories gave one epoch to two leaders, at the same offset. After an accepted loss, their markers matched, and the replicas kept different records.

**Fix.** A follower that has missed a forced election trusts only the records up to the end of the last epoch whose marker has the same ID in both logs.
`LogComparison` compares the rest of the common epochs with the leader's, byte by byte, through the range service. The follower quarantines its records from the first different batch on.

| Rejected rule | Reason |
|---|---|
| Quarantine and copy all that has no marker ID | It needs twice the disk space on every follower, although almost all logs are equal, and removes the sources of an incomplete winner's backfill |
| Compare the last common batch | A retried batch can be equal in both histories, and compaction can remove it |
| Compare compacted logs by record | A log that is compacted differently is only copied again, which is safe |

**Cost.** One background read of those epochs on both brokers, before the follower rejoins. No format changed.

**Limit.** Offsets that the winner lacks have nothing to be compared with, and stay, because they may be the only copy. A log is trusted if it matches at every offset that both hold.

**Tests.** In `RetainedLogTest`, `followerDiscardsDifferentRecordsAfterAMarkerWithoutAnId` and `followerKeepsOnlyTheCommittedRecordsThatMatchTheWinner` fail without the comparison. It was not run on real processes.
