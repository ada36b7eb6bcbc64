# Followers of new partitions lost their 10 s to subscribe

A tester (a model) deleted a topic, created another, and paused a follower. It left the ISR after 1 s.

**Cause.** The leader recognized a new partition by leader epoch 0. After any deletion, new partitions start higher.

**Fix.** A partition is new if its leader found a log without any epoch marker. No cost.

**Test.** `NewReplicaTest.followerHasTenSecondsToSubscribeWhateverTheFirstLeaderEpoch`.
