# A restarted transactional KafkaJS application waits for its predecessor's timeout (open)

**Found by** a tester (a model). The process ended between `sendOffsets` and `commit`, and its successor read nothing for 60 s.

**Cause.** A member's OffsetFetch waits for pending offsets. KafkaJS sends the InitProducerId that would abort them only in its first transaction, which
needs a record.

**Rejected,** by reasoning:

- Returning the committed offset, as Kafka does: if the predecessor lives and commits, its records are [processed twice](transactions-of-older-clients.md).
- Aborting a transaction whose offsets came on a connection that has closed: that is safe, but needs a new request between coordinators. It also fences a
  live producer after a disconnect, and a new coordinator does not know the connection.

**Workaround.** `await (await producer.transaction()).abort()` before `consumer.run`.

**Test.** `TransactionApisTest.memberWithoutRequireStableDoesNotWaitForTheTimeoutOfADeadProducer` is expected to fail.
