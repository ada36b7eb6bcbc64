# A follower never released a consumer below its log start

A tester (a model) deleted records past the position of KafkaJS and Java 3.2 consumers that read from a follower. They stopped for the rest of the run.

**Cause.** The follower answered `NOT_LEADER_OR_FOLLOWER`, on which these clients stay with it.

**Fix.** The [redirect without an error](clients-6-disk-stall-stops-follower-reader.md) moves them to the leader, which answers `OFFSET_OUT_OF_RANGE`. The follower
still never does, since it does not know whether its log start is committed.

**Tests.** `FetchTest.followerServesCommittedRecordsOfItsRackAndNeverResetsAPosition`.

**Cost.** One more Fetch before the reset.
