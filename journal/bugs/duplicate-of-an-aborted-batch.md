# A batch is acknowledged as the duplicate of an aborted one

KafkaJS 2.2.4 and librdkafka 2.14 can abort a transaction with a stored but unacknowledged batch, and then reuse its sequence in the same producer epoch.
An application that repeated the transaction sent an equal batch. The leader acknowledged it at the aborted offset, and the commit succeeded without it.
A tester showed this with one oversized record in a KafkaJS `send` (2 of 2 runs), and with librdkafka during a pause of both followers (3 of 3). Kafka 4.4 also loses the KafkaJS record.

The design assumed that a client raises its epoch after it abandons a batch, and so did the model and the simulated clients.

A transactional batch is now a duplicate only if its original is in the producer's open transaction. Otherwise it gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, as a batch with other content already did.
Both clients then fail the transaction, and the application needs a new producer. An append would let them continue, but would also admit a delayed retry of the aborted batch.

`transactions-no-duplicate-scope` is the model's counterexample. The simulated clients still raise their epoch, because otherwise a delayed batch hits the protocol limit `transactions-no-client-bump`.
