# A producer that started after a loss of state could lose its first batch

It was a known issue, from a review by a model.

**Symptom.** librdkafka's second batch overtakes its first three times and is stored. The client then reports the first as delivered.

**Cause.** A partition accepts that gap if it [can have lost the producer's state](../decisions/sequences-from-stored-state.md). After a forced election that held for every ID, for good.
After a topic's recreation it held for the up to 2,000 IDs that each broker had reserved, which in a small cluster is every later producer.

**Fix.** The controller stores the next producer ID at both events, in one record for the cluster. A broker replaces its lower blocks at its next InitProducerId.
A field in each partition would be more exact after a second forced election elsewhere, but brokers would have to scan all partitions for the highest.

**Tests.** `UnknownProducerTest.secondBatchOfALaterProducerIsNotStoredWithoutTheFirstAfterAForcedElection`, `InitProducerIdTest`, `RepeatedForcedElectionTest.eachElectionRecordsTheNextProducerId`, and `LibrdkafkaSequenceGapIT` with a recreated topic.

**Cost.** Cluster version 5. The first producer of each broker after such an event waits for one commit of the controller. If none responds, it gets an earlier ID after 500 ms. So does one whose broker has not yet applied the event.

## The limit that remains

| | History 1 | History 2 |
|---|---|---|
| Before the loss | The producer has sequence 0 acknowledged by this partition | The producer has written only to other partitions |
| After it | It sends sequence 1 until that succeeds | Sequence 0 fails before it reaches this leader, and sequence 1 overtakes its retry three times |
| Needs | A success, or it never continues | No success |

What told them apart is on disks that are lost or deleted, or in a page that is damaged.

One more answer was examined, in librdkafka's source only: store the batch, and respond `DUPLICATE_SEQUENCE_NUMBER` with its offset. The client reports that batch alone as delivered.
But it does not advance `acked_msgid`, so the next plain success reports the first batch too. Every later batch of that producer would need the error code, and every replica a flag in its row. The first batch would then end the producer with a fatal error.
