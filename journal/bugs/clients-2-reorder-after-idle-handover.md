# A producer that was idle during a handover reordered its records

A tester (a model) saw `100 101 125 124` in 14 of 30 handovers.

**Cause.** The new leader waited for batches in transit only after the election, but an idle client changes leaders when it learns of that, minutes later.

**Fix.** The wait starts at a connection's first batch for the partition, which shows that this client has changed leaders.

**Tests.** `ForwardingTest.firstDirectBatchOfAnIdleClientWaitsForTheOneInTransit`.

**Cost.** For 10 minutes after an election, that first batch of a Java or kafka-python producer without idempotence waits 100 ms, plus up to one tick.
A batch that takes longer via the former leader is still overtaken.
