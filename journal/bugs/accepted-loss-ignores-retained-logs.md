# After an accepted loss of metadata, partitions ignored their retained logs

**Found by** a tester, which is a model.

**How it showed.** The lost entries had added a partition or moved all replicas of one. After the operator repeated those changes, offsets restarted at 0, retained logs were deleted, or writes and the move hung.

**Cause.** The recovery election asked only the replicas in the surviving metadata, and a new partition was assumed to have no log anywhere.

**Fix.** The acceptance starts a log search in each partition, as does adding one to a topic from before the loss. Every shard of every registered broker reports its logs, assigned or not. The highest wins, its broker becomes a temporary replica, and the election counts as forced, so a diverging log goes to the quarantine. Retention and compaction wait while `retain.unassigned.logs` is set, because the topic's current settings may be among the lost entries.

**Tests.** `MetadataLossIT.lostReassignmentAndLostPartitionKeepTheirRecords`, `LogSearchTest`, `RetainedLogTest`. Neither the simulator nor the models in `spec/` lose committed metadata.

**Cost.** After an acceptance, one stopped broker keeps every partition offline until it starts or the elections are forced. No disk space is freed until the operator removes the setting.
