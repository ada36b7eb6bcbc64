# A new transactional producer committed without its first batch on a recreated topic

A tester (a model) let a proxy reject librdkafka's first batch three times. The second was stored, the client reported both as delivered, and the commit succeeded with one record. 0.4.0 has the bug too.

**Cause.** `ProducerStateLoss` accepted any first sequence from a producer without KIP-890 if the topic had a predecessor, predated cluster version 3, or had forgotten a transactional producer.
The bounds of producer IDs that exclude later idempotent producers do not cover transactional IDs, and a sequence error used to be fatal for librdkafka.

**Fix.** A client that may infer acknowledgments must start at sequence 0. If it does continue its sequences, it gets the abortable `UNKNOWN_PRODUCER_ID` and raises its epoch, which is right in both histories.
A wrapper can replace librdkafka's name, so every unknown software name gets this rule and that code. Clients without a name and the other known ones still continue, and fail the transaction when the overtaken batch returns.

**Test.** `ParticipantTest.clientThatInfersAcknowledgmentsStartsAtSequenceZeroInARecreatedTopic`. With librdkafka 2.14.1 and the tester's proxy, both records are now committed (one run).

**Cost.** Such a producer that outlives a recreation or the loss of its row aborts one transaction, after at least 2 s of retries.
