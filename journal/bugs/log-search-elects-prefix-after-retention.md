# Retention on an outdated leader lets its prefix win a log search

**Found by** a tester (a model), on real processes, with `min.insync.replicas=1`. Controllers on old disks elected an outdated replica, which took no write
and deleted expired segments. After the loss was accepted, 170 or 180 of 200 newer records were missing. With `min.insync.replicas=2`, the single broker deleted nothing.

**Cause.** A log [wins over its prefix](log-search-elects-empty-log.md) only if its start offset is at least that of the prefix.

**Fix.** The response to the longer log's answer carries the prefix's start offset. The broker applies it, and reports it once it is durable.
The search waits for that report, so the condition holds at the election.

**Rejected.** Removing the condition would revert an acknowledged DeleteRecords, because `LogStartRestoration` lowers a follower's start offset to the winner's.

**Limits.** A forced election does not wait: between the answers and the report of the deletion, it [elects the longer log](forced-election-elects-prefix.md), which may not have applied it.
The deletion precedes the end of the search, so a log may apply it and then lose to one that answers later.

**Still open.** A log with the highest position adopts no start offset, so it reverts the deletion of a lower prefix. `highestLogAppliesTheDeletionOfItsPrefix` is expected to fail.

**Reverted attempt.** The winner adopted the start offset of every prefix. A tester (a model) showed that this deletes 50 acknowledged records when a divergent log of 0.2.0 looks like a prefix,
and that it repeats a deletion that a forced election had reverted. `highestLogIgnoresTheDeletionOfALowerLogThatMayDiverge` covers the first.

**Tests.** `LogSearchTest.logWinsOverItsPrefixWithAHigherStartOffset` and `RetainedLogTest.deletionOfALogSearchIsDurableOnceReported` fail without the fix.
The reproduction on real processes passes, as does a variant with DeleteRecords on the prefix with the higher epoch, in which no deleted record is served.

**Cost.** One optional field in the response. Such a search takes at least one further report, which brokers send every 250 ms.
