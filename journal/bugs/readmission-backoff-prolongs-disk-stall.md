# A readmission backoff prolonged a disk stall

**Found by** a tester (a model). After six short pauses of one follower, a stall of the other's disk blocked commits for 14.8 s. Since `8552420e`, a slow broker that had replaced the paused follower also stayed for that long.

**Cause.** The backoff ended early only for a member that lags or is not writable. A member with a stalled disk or a slow process is neither.

**Fix.** It also ends when too few members are in as good a condition as the follower, which is the rule that admits an unhealthy replica.

**Cost.** A follower that keeps lagging can alternate with a slow member, without a backoff.

**Test.** `IsrProposalTest.readmissionBackoffEndsOnceTheIsrDependsOnAWorseMember` fails without the fix.
