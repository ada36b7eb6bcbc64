# A follower's disk stall of 4 s stopped its consumers for 21 s

A tester (a model) stalled the disk of the follower from which KafkaJS and Java 3.2 read. They got nothing until its readmission.

**Cause.** Outside the ISR, the follower answered `NOT_LEADER_OR_FOLLOWER`. These clients then refresh their metadata and keep their preferred replica.
KafkaJS also rejoins its group each time.

**Fix.** A broker that cannot serve a client with a rack answers without an error, and names the leader as the preferred replica. It does so unless the request has
another leader epoch. A former leader does the same, so a client that prefers it follows the next election.

**Tests.** `FetchTest.followerRedirectsAWaitingFetchWhenItLeavesTheIsr`.

**Rejected.** `OFFSET_OUT_OF_RANGE` resets KafkaJS 2.2.4 even from a follower. Listing the follower as offline does not move it either: it looks for the leader's ID in that list.

**Cost.** It [stopped KafkaJS](redirect-stops-kafkajs.md) after some leader changes.
