# A consumer below a follower's log start stalled for 5 minutes

A model reported that KafkaJS, kcat 1.7.1 and Java 2.8.2 repeated their fetch on the follower until their preferred replica expired.

**Cause.** The follower answered `NOT_LEADER_OR_FOLLOWER`, on which these clients stay with it.

**Fix.** The [redirect without an error](clients-6-disk-stall-stops-follower-reader.md) moves them to the leader, which answers `OFFSET_OUT_OF_RANGE`. The follower
still never does, since it does not know whether its log start is committed.

**Tests.** `FetchTest.followerServesCommittedRecordsOfItsRackAndNeverResetsAPosition`.

**Cost.** One more Fetch before the reset.
