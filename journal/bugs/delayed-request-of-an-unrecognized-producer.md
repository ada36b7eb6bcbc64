# A delayed EndTxn or TxnOffsetCommit of an unrecognized client applied to the next transaction

**Found** as a known issue. A client without KIP-890 repeats such a request on another connection, and leaves the first open. The delayed request then
passed the probe, because only recognized clients got a close, which KafkaJS does not survive.

**Fix.** The repetition itself is the evidence. If the same producer epoch has added a participant or committed offsets on another connection during
this one's idle time, the coordinator closes the connection, whichever the client. KafkaJS uses one connection at a time for these requests.

**Tests.** `TransactionApisTest.delayedRequestsOfAnyClientStayOutOfTheNextTransaction`. The test of clients without retries had that very history, and
expected success. It now starts the transaction on another coordinator.

**Cost.** A client that spreads one transaction over several connections must repeat a request after a close.

## Three gaps that were closed later

| Gap | Fix | Test |
|---|---|---|
| Every unknown client got the weaker rule, including librdkafka under another name, which keeps abandoned connections open | Any software name but kafka-python's selects the close. Sarama repeats both requests after it, by its source | `TransactionApisTest.delayedRequestsStayOutOfTheNextTransaction` |
| A coordinator forgot the producer's connection at each election | The replica keeps it with the transaction's start | `delayedRequestsStayOutOfATransactionThatHasReturnedToItsCoordinator` |
| Plain commits evicted the producer from the history | Producers have their own | `TransactionalOffsetsTest.delayedCommitOnAnOpenConnectionDoesNotJoinTheNextTransactionOfItsEpoch` |

## Still open

All of this must hold: the connection has no software name or is kafka-python's. Its request is delayed until the next transaction has begun on another coordinator, or over 4,096 other producers have committed offsets.
The coordinator then returns, and the connection stays open for 500 ms after the delivery. kafka-python and Sarama close it at their timeout, so they also need a TCP proxy in between.
`TransactionApisTest.delayedCommitWithoutASoftwareNameStaysOutOfATransactionOfAnotherCoordinator` is expected to fail.

At its arrival, the request equals a new one of KafkaJS on an idle connection after a coordinator's move. That was listed as a protocol limit. It is none, because a broker could have closed the connection earlier. None of these was built:

| Option | Why not |
|---|---|
| Close at the request, for all clients | Measured before: KafkaJS fails 3 of 12 commits after a graceful stop, and kafka-python [blocks for good](clients-26-deliberate-close-blocks-kafka-python.md) |
| Close all such connections at each coordinator's election | Complete, but it also hits every consumer and producer of those libraries. kafka-python drops a request whose connection is in its reconnect backoff, and the close would come just when it turns to that broker |
| Close only the connection that added the last participant, once another coordinator has decided | Harmless, but the delayed request can be the first of its connection |
| Close at the request only if this broker has coordinated during the connection's life | A client with a cached coordinator can connect after the resignation, and KafkaJS fails after each pause of a broker |
| Answer with a retriable error, and accept the repetition | KafkaJS repeats nothing, and kafka-python survives no error of TxnOffsetCommit |

`clientWithoutRetriesCommitsOnAnIdleConnectionOnceItIsConfirmed` cannot get its first history back, in which the producer had used another connection to the same coordinator: `delayedRequestsOfAnyClientStayOutOfTheNextTransaction` has the same input and needs the close.
`clientWithoutRetriesCommitsAfterAReconnectToTheSameCoordinator` covers the part that differs.
