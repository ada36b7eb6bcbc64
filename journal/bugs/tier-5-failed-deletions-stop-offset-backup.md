# Rejected deletions stopped the backup of group offsets

A tester (a model) let the store reject DeleteObjects. Nine of ten groups were restored with old offsets, DeleteRecords timed out, and no alert fired.

**Cause.** A stored and verified catalog counted as failed if the deletion of its predecessors failed, and the first failure ended the export of all later offsets partitions.

**Fix.** The cleanup runs after the result, and each offsets partition is exported whatever the others did. `RunflatRemoteRequestsFail` fires if most requests of one operation fail.

**The same mistake.** `VersionedObjects.loadLatest` read one page, so accumulated catalogs hid the newest. It also let an undecodable catalog end the broker, and a key's name allocate 1 GB. Both now count as a damaged object.

**Tests.** `CatalogExportTest.rejectedDeletionsNeitherRepeatAnExportNorHideTheLatestOne` and `undecodableCatalogIsReplaced`, and `deploy/monitoring/rules-test.yml`.
