# A delayed EndTxn or TxnOffsetCommit of an unrecognized client applied to the next transaction

**Found** as a known issue. A client without KIP-890 repeats such a request on another connection, and leaves the first open. The delayed request then
passed the probe, because only recognized clients got a close, which KafkaJS does not survive.

**Fix.** The repetition itself is the evidence. If the same producer epoch has added a participant or committed offsets on another connection during
this one's idle time, the coordinator closes the connection, whichever the client. KafkaJS uses one connection at a time for these requests.

**Tests.** `TransactionApisTest.delayedRequestsOfAnyClientStayOutOfTheNextTransaction`. The test of clients without retries had that very history, and
expected success. It now starts the transaction on another coordinator.

**Cost.** A client that spreads one transaction over several connections must repeat a request after a close.

**Not covered.** The coordinator moves away and back before the delayed request arrives, or 4,096 other offsets evict the producer from its history.
