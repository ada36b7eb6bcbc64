# librdkafka waits for a fenced group coordinator

`TransactionsIT` failed once: after a broker's pause of 4 s, its librdkafka copier made no progress for 60 s. The log had the transaction's batches and its AddOffsetsToTxn, but no pending offsets.
Ten copiers with debug logs repeated it in the first round of a kill and a pause. A tester saw it in 4 of 24 producers after restarts of all nodes.

librdkafka 2.14 stops the thread of a broker that leaves the metadata, but keeps that broker as the cached group coordinator. TxnOffsetCommit then waits for it without a timeout
([issue 5511](https://github.com/confluentinc/librdkafka/issues/5511)). It looks again only when a connection changes state, at most once a second.

| Option | Result |
|---|---|
| List fenced brokers in Metadata | Not tried. Every client would keep sending to a silent broker |
| Close the transaction coordinator's connection once it is idle for 3 s between AddOffsetsToTxn and EndTxn | Chosen. An application that waits there on purpose pays a reconnect |

The first version counted from the request, so a slow response could put the close inside that second. It now counts from the last response.

**A case remained.** If the client replaces that connection meanwhile, the new one carries no request, and its broker cannot tell it from an idle producer's. One of ten copiers hung that way in the second round of the final version.
The first version had no hang in eight rounds, but does not cover it either. The restarts of all nodes, repeated once with the same seed, left none of 24 producers hanging.

**The close costs more than a reconnect.** A tester showed that each one raises librdkafka's reconnect backoff, so a producer that always waits there has commits of up to 6.8 s from about its seventh transaction.
The close now needs a change of the offsets topic's leader epochs since the AddOffsetsToTxn of the producer's previous transaction.

| Option, by reasoning | Result |
|---|---|
| Close while a broker is fenced | The client's cache stays stale after that broker's return, and a broker that stays away causes a close in every transaction |
| Keep the epochs per connection | The connection after a close knows none, so it must either close again or miss the failure of the transaction coordinator itself |
| Take the epochs at EndTxn | A move between the offsets and the commit would count as known to the client |
| Keep them per transactional ID, for 100,000 IDs per broker | Chosen. A producer that the broker does not know gets one close |

The tester's 24 producers then had no commit above 0.1 s after their first, in 65 s. Ten copiers had 22 closes and no hang in four rounds of a kill and a pause.
In the fourth, one exited on the abortable `_DESTROY_BROKER`: librdkafka fails a TxnOffsetCommit that is in flight to a broker that leaves the metadata.
Copiers that abort after that error had 33 closes and no hang in five more rounds.

**The remaining case.** 24 producers cached a group coordinator that was then killed and restarted. Their transaction coordinator was killed 50 ms into `send_offsets_to_transaction`.

| Broker | Producers that still hung after 15 s |
|---|---|
| Release 0.4.0 | 3 and 2 |
| Closes the connection that looked up the transaction coordinator | 7 and 4. That was often the client's only connection for lookups, so the close used up the one attempt of that second |
| Closes a connection that stays unused, if it was opened in the 2 s after the first handshake that follows a coordinator's move, while a broker is fenced | 0, 0 and 0. The slowest commit took 7.9 s |

The last one is chosen, and `MetadataRefreshTriggerTest.closesAnUnusedConnectionOnceAfterAFailover` tests it. An idle librdkafka client can pay one reconnect per failover.

**The test's copier.** `TransactionsIT` failed once more, on that `_DESTROY_BROKER`. Its copier exited on an error that librdkafka marks as abortable, so the test was wrong. It now aborts and repeats after that error alone, and its checks are unchanged.
