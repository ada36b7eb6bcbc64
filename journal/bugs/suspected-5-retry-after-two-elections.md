# A retry failed after two elections

A tester (a model) had a committed batch compacted while its response was lost. After a second election, its retry got sequence errors until it timed out.

**Cause.** Only the leader of the first election kept the batches that were in flight then.

**Fix.** Every replica copies a producer's row before its first batch of a leader epoch. The copies are part of the producer history, so they survive
a restart and a rebuild. They are a suffix of its pieces, which release 0.2.0 ignores.

**Tests.** `LateRetryTest.deletedBatchKeepsItsResultAfterSeveralElections`.

**Cost.** Up to twice the memory for producer rows, plus 1,024 rows per partition, for 15 minutes after an election.
