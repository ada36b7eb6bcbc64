# One unacknowledged record lets an outdated log win a log search

**Partly fixed. Found by** a model, as a suspicion. Another reproduced it on real processes in 2 of 2 runs; a control run without the record passed.

**How it shows.** Two of four replicas acknowledge 200 records under entries that are then lost. A controller on an old disk elects one of the others, which appends one record while
its follower is paused. The producer gets an error. After the loss was accepted, the partition had 101 records instead of 300.

**Cause.** The logs diverge, so the higher epoch won.

**Fix.** Answers carry the committed offset. A lower log wins if its first differing record is known to be committed, while that of the higher log is not, and is on fewer than k logs.

**Still open.** A log stores its committed offset only with its next entry, so the last acknowledged batches have no proof. Counting k copies as one was rejected: within one history,
uncommitted copies could then outrank an acknowledged record whose other disk is lost. An unacknowledged record on k logs also still wins, because their disks equal those after an acknowledgment.

**Tests.** `LogSearchTest.committedRecordsWinOverAnUnacknowledgedRecordOfAHigherEpoch` fails without the fix, and the reproduction passed once with it. `highestLogWinsIfItsFurtherRecordsMayBeAcknowledged`
covers each condition. `onlyAcknowledgedBatchWinsOverAnUnacknowledgedRecordOfAHigherEpoch` is expected to fail.

**Cost.** One optional field in an answer. If a disk is lost too, records that a forced election has discarded can win over the only batches acknowledged since.
