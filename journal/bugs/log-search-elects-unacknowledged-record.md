# One unacknowledged record lets an outdated log win a log search

**Open. Found by** a model, as a suspicion. Another reproduced it on real processes in 2 of 2 runs; a control run without the record passed.

**How it shows.** Two of four replicas acknowledge 200 records under entries that are then lost. A controller on an old disk elects one of the others, which appends one record while
its follower is paused. The producer gets an error. After the loss was accepted, the partition had 101 records instead of 300.

**Cause.** The logs diverge, so the higher epoch won.

**Failed attempts.** Answers carried the committed offset. A lower log won if its first differing record was known to be committed, while that of the higher log was not, and was on fewer than k logs.
The reproduction passed, but the rule [lost acknowledged records](election-restores-discarded-records.md) and was removed.
Treating k copies as a commit was rejected: within one history, uncommitted copies could then outrank an acknowledged record whose other disk is lost.

**Test.** `LogSearchTest.onlyAcknowledgedBatchWinsOverAnUnacknowledgedRecordOfAHigherEpoch` is expected to fail.

**Later.** [Fixed in 0.4.0](../decisions/ambiguous-elections.md).
