# A timed-out DeleteRecords deleted records of a recreated topic

**Found by** a tester (a model). librdkafka's request for offset 100 timed out behind 400 pipelined alterations. The topic was recreated, and lost 100 of its 150 records.

**Cause.** The topic's name is resolved at the dispatch, and only offset -1 was compared with the request's arrival.

**Fix.** `RecordDeletion` answers `REQUEST_TIMED_OUT` if the replica was opened over 1 s after the request could have arrived.

**Rejected.** Applying the rule of offset -1 to all offsets would fail every queued deletion in a topic that is being written.

**Cost.** A deletion that has waited that long also fails, retriably, if the partition has meanwhile moved to its broker.

**Test.** `OffsetQueryTest.delayedDeletionOfAnExplicitOffsetSparesATopicThatWasCreatedLater` fails without the fix.
