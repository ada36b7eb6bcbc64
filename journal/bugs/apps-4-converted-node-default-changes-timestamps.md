# A converted broker file replaced the timestamps of migrated records

**Found by** a tester (a model). With Kafka's `log.message.timestamp.type=LogAppendTime` kept in Runflat's file, all 100 copies had the time of the copy.

**Cause.** The page withheld the topic settings `message.timestamp.*`, but not their node defaults. MirrorMaker's file cannot override a topic setting.

**Fix.** Both pages withhold the defaults. `runflat server --check` warns of them and of `log.retention.bytes`, and `runflat mirror check` refuses such a copy.

**Tests.** `ServerCheckTest.checkWarnsOfDefaultsThatChangeMirroredRecords`, `MirrorCheckIT.reportsSettingsThatChangeTheCopy`. `MigrationIT` compares the timestamps.

**Cost.** `--check` also warns on a cluster that is no mirror's target. Its exit code stays 0, and a starting node does not warn.
