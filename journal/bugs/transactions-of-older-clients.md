# Transactions of KafkaJS and kafka-python

A tester found three failures with stock clients.

| Trigger | Before | After |
|---|---|---|
| Two KafkaJS producers commit one partition's offset in turn | 23 and 22 of 60 transactions fail | 0 of 60 |
| KafkaJS commits 3 s after a graceful stop of one broker | 3 of 12 fail | 0 of 12 |
| A KafkaJS or kafka-python consumer joins while an offset is pending | 10 of 10 records are processed again, as on Kafka | 0 |

**The first two:** the coordinator closed the connection of an EndTxn or TxnOffsetCommit that could be older than the ongoing transaction, and relied on a retry. KafkaJS retries neither.
A retriable error does not help. Its EndTxn has no retry at all, and its TxnOffsetCommit lists the coordinator errors under names that its decoder does not use.

A client that is not known to retry now gets the rule of plain commits: the request waits until a TCP probe and up to 500 ms show that the client still waits.
That wait is the cost for each such transaction. The close stays for known clients, because librdkafka can keep a connection open after a timeout.
In the model, both ways are the step that gives a waiting client a current `connection_number`.

**The third:** only `requireStable` waited, and OffsetFetch has it from version 7. Waiting for all older requests would fail lag monitors during any long transaction.
So an older request waits if its connection has sent JoinGroup. A consumer with a manual assignment, or one that reconnects between its join and its fetch, still gets the last committed offset.
