# A restore appended a deleted partition's records to its successor

A tester (a model) lost the metadata of an added partition, ended the procedure, and added the partition again. The restore returned its 50 records, and then 150 of the predecessor, with exit code 0.

**Cause.** Both use one prefix, and only a fork in the metadata marked another history.

**Fix.** A log's epochs ascend, so the restore takes no batch below the epoch of the previous one, or below that at the newest replica's log start. The brokers' catalogs now have the latter, which covers a successor without an upload.

**Test.** `PartitionCopyTest.omitsTheObjectsOfAPredecessorWithoutAFork`.
