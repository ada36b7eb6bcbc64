# A deposed controller's lease let a follower serve deleted records

A tester (a model) cut off a follower together with the active controller. The follower served records for up to 0.28 s after their deletion was acknowledged.

**Cause.** A controller granted leases until Ratis stepped down, up to 1.4 s after its last contact with a quorum. Deletions, confirmations of leadership and the
release of a topic's name all assume that a lease starts before any decision that its controller does not know.

**Fix.** `QuorumConfirmation` records the send time of the last request that each follower answered in the leader's term. The controller backdates each lease by the age
of that majority. The lease now also states its duration, which the broker had estimated too low from the time left on arrival.

**Tests.** `ControllerFailoverTest.leasesEndOneDurationAfterTheQuorumsLastConfirmation`, `QuorumReplicationTest.quorumConfirmationOfAnIsolatedLeaderPrecedesItsSuccessor`.

**Cost.** A lease is shorter by up to the interval of Raft's heartbeats, 100 ms, plus their round trip. It gains an optional field, which older brokers skip.
