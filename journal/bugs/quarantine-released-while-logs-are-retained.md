# Quarantined files were deleted while `retain.unassigned.logs` was set

**Found by** a tester, which is a model, by reading.

**Cause.** The release keeps only the files of partitions that the metadata shows as unconfirmed. After an accepted loss of metadata, a lost partition is not in it at all.
The deletion of a log's copy in another directory ignored the setting too.

**Fix.** `ShardLogs` does neither while the setting is true, and both once it is removed.

**Tests.** `RetainedLogTest.quarantinedFilesStayUntilTheSettingIsRemoved`, `copyInAnotherDirectoryStaysUntilTheSettingIsRemoved`. It was not reproduced on real processes.

**Cost.** That space stays in use as long as the setting.
