# After an accepted loss of metadata, no command could read a lost topic's evicted records

A tester (a model) returned the controller to a disk that lacked a tiered topic, and followed the procedure. `log dump` had no records, and `remote restore` no such topic.

**Cause.** The exporter stored the old topics under a higher version, which deleted the only catalog with the lost one. The other deleting paths obeyed `retain.unassigned.logs`.

**Fix.** While any broker has that setting, an export merges the stored catalog: it keeps each tiered topic and partition that the metadata neither has nor lists as deleted. The brokers' catalogs keep their log starts too.
A load that finds its version replaced lists again, since three brokers export at once. If the name is in use again, the restore calls the lost topic `lost-TOPIC_ID`.

Suspending the export was simpler, but would have stopped the backup of new topics and deletions, and let DeleteTopics time out.

**Tests.** `CatalogExportTest.catalogKeepsATopicThatTheMetadataHasLostWhileLogsAreRetained`, `PartitionCopyTest.lostTopicGetsAnotherNameIfItsNameIsInUse`.

**Cost.** One more listing and read per export while the setting is on.
