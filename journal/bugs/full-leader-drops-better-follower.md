# A full leader kept its partition although a degraded follower could write

**Found by** a tester, which is a model, by reading. A unit test reproduced it.

**Cause.** With `min.insync.replicas=1`, the follower was admitted because it was better than the leader. The same record removed it as an unhealthy member above the minimum, before a handover could start.

**Fix.** A leader in a worse condition than the follower does not count toward that minimum, as in the admission rule.

**Test.** `FencingTest.fullLeaderHandsOverToAnAdmittedDegradedFollowerWithAMinimumOfOne`.

**Cost.** Commits wait for such a follower while the worse leader remains.
