# Retention on an outdated leader lets its prefix win a log search

**Found by** a tester (a model), on real processes, with `min.insync.replicas=1`. Controllers on old disks elected an outdated replica, which took no write
and deleted expired segments. After the loss was accepted, 170 or 180 of 200 newer records were missing. With `min.insync.replicas=2`, the single broker deleted nothing.

**Cause.** A log [wins over its prefix](bug-log-search-elects-empty-log.md) only if its start offset is at least that of the prefix.

**Open.** No fix was implemented. Removing the condition would revert an acknowledged DeleteRecords, because an answer does not state why the start offset
advanced, and `LogStartRestoration` lowers a follower's start offset to the winner's. The winner must instead adopt the prefix's start offset, which an election does not transmit.

**Test.** `LogSearchTest.logWinsOverItsPrefixWithAHigherStartOffset` is expected to fail. A fix must also replace the deletion case of
`longerLogLosesIfItDivergesOrMissedADeletion` with a check of the winner's start offset.
