# A forced election destroyed records before the previewed position

**Found by** a tester, which is a model.

**How it showed.** An incomplete replica was elected, and the preview named only the records after its end. The returning replicas discarded their whole logs, the only source of its 20,000 absent records.

**Cause.** Answers did not carry the missing ranges, and storage could remove committed records only by a reset.

**Fix.** The preview names the winner's absent, corrupt and lost ranges. A diverged replica copies the rest of its log to the quarantine, also the part that it does not know as committed, and rolls back to the matching prefix. A replica that is removed before it has followed quarantines its whole log. A prefix that was compacted against discarded records is quarantined too, since it may lack a key's surviving value.

**Test.** `ForcedElectionTest`, `RollbackTest`, `RecoveryElectionTest.previewNamesAbsentBrokerAndMissingRanges`.

**Cost.** A diverged replica rejoins only after the copy, which is uncompressed and waits for free space. A rollback forgets a producer whose last five batches are all discarded.
