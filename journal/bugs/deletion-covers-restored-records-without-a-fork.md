# A deletion covers records that a second forced election restores

**Open.** It was a known issue without a test, and a model wrote one.

**Symptom.** A forced election discards offsets 10 to 19, and its winner reuses and deletes offsets 10 to 14. A second one restores the discarded records, and the deletion removes five of them.

**Cause.** The metadata has no fork for a forced election of release 0.3.0, or for one in lost entries. See [the decision](../decisions/deleted-prefixes.md).

**Test.** `DiscardedLogStartTest.deletionSparesRestoredRecordsIfTheFirstForcedElectionHasNoFork` is expected to fail.
