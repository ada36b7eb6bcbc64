# `kafka-transactions abort` aborted the next transaction

A tester (a model) aborted a transaction whose commit was decided but undelivered. The producer's next transaction was aborted instead, and the producer was fenced.

**Cause.** The leader's request named only the producer's ID and epoch, which transactions without KIP-890 share.

**Fix.** An abort takes two steps. The coordinator names the ongoing transaction's number, but only if the partition lacks no decision. The leader then confirms its leadership, checks that the same transaction is still open, and requests the abort of that number.
Sending the partition's last control number was the first idea. It fails for a delayed request, because the coordinator forgets a decision once it is delivered.

**Tests.** `TransactionCoordinatorTest.abortOfAParticipantEndsOnlyTheTransactionThatItNames`, `ParticipantTest.abortNamesTheOngoingNumberOnlyWhileTheTransactionIsOpen`, and the check `transactions-operator-abort` with one counterexample per step.

**Cost.** Two more round trips per abort by an operator or after a forced election. A coordinator of 0.4.0 aborts at the first step.
