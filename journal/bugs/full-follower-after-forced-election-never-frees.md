# A full follower that missed a forced election never freed its space

A tester (a model) filled a follower, forced an election during its absence and lowered the retention. The follower kept its expired segments, also after a restart.

**Cause.** Two fixes formed a cycle. [The poll](storage-1-full-disk-absent-range-blocks-retention.md) adopts a log start only into a log that
[has followed the forced election](returning-replica-deletes-new-records.md), and a full follower did not subscribe.

**Fix.** Such a follower subscribes until the leader has compared the logs once. It takes no batch. The poll then adopts the log start up to the end of the common prefix.
Records after it may be a last copy, so they stay until the quarantine has space. The first version also deleted records [if the leader had deleted the point of divergence](full-follower-deletes-discarded-records.md).

Adopting the whole log start was rejected: it would delete discarded records that a follower with free space quarantines.

**Tests.** `FullFollowerElectionTest`.

**Cost.** One subscription per replica, forced election and process, which can write a skip or a marker to the full disk. A directory that is full of discarded records needs more space from the operator.
