# Idle producers were guessed at

Testers (models) found these in earlier rounds, and they were documented as protocol limits. A review showed that they share one cause.

| Symptom | Test |
|---|---|
| librdkafka's second batch overtook its first three times and was stored. The client then reported the first as delivered | `EvictedProducerTest.secondBatchOfANewProducerAmongEvictedOnesIsNotStoredWithoutTheFirst` |
| The same for a transactional producer of the first transaction protocol, even if nothing had expired. Found by reading | `ParticipantTest.secondBatchOfANewProducerIsNotStoredWithoutTheFirst` |
| A retry of a deleted batch was stored again | `EvictedProducerTest.retryOfADeletedBatchKeepsItsOffsetAndTheNextBatchIsAcceptedAtOnce` |
| The next batch was refused twice, after which Sarama 1.50 can hang | `LateRetryTest.expiredProducerWhoseBatchesAreDeletedIsAcceptedAtTheFirstAttempt` |
| A tiered partition refused such producers, and some new ones, while the object store was down | `TieringTest.expiredProducerContinuesDuringAnOutageWithLogAppendTime` |

**Cause.** An expired row was deleted. Only one interval of IDs remained, inside which a new producer looked like a forgotten one.

**Fix.** The row [moves to the disk](../decisions/evicted-producers.md). The simulator's exemptions for expired producers are gone.

**What remains.** The first symptom is still possible where the state is really lost: for a producer [from before](later-producer-loses-its-first-batch.md) a topic's recreation or a forced election, and for an ID from another cluster.
All of them remain for the IDs that a release before 0.5.0 has expired, and for those of a file that is damaged or beyond the limit.

**Cost.** Storage format 5. A returning producer needs one disk read, and a snapshot is larger by 43 to 155 bytes per evicted row.
