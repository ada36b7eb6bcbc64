# A consumer that had exited ended a deferred handover

**Found by** a tester (a model) of an [earlier fix](pipelining-producer-delays-cold-reads.md). A consumer read 10 old records from a leader with a stalled disk and exited.
The leader moved 15 s later, which can reorder the batches of a producer without idempotence.

**Cause.** Only a repeated read or the local disk ended the recorded wait. The peer's response did not.

**Fix.** The peer's data ends the wait. Readers that still wait record theirs again.

**Tests.** `DeferredHandoverTest.abandonedReadThatAPeerServesDoesNotMoveTheLeader`. Five tests of that class passed only through this bug: a peer had served the read that they took to be waiting.
Their helper `startStalledRead` now stalls the peers' reads too. Their assertions and limits are unchanged.

**Cost.** None known.
