# An ISR member that could not reach the leader kept out a replica that could

**Found by** a tester (a model). Release 0.2.0 has it too.

**How it showed.** With four brokers and the links 1-2 and 3-4 down, brokers 2 and 4 were demoted. Partitions on [1, 2, 4] kept the ISR [1, 2], and 25 of 52 partitions could not commit.

**Cause.** An unhealthy replica joins only if too few members are in as good a condition. Broker 2 counted, since conditions do not say which peer is unreachable.

**Fix.** The leader replaces a lagging member that is demoted for unreachable peers in one proposal. The controller counts only the members that a proposal retains. The result equals an admission followed by a removal, so no safety rule changed.

**Rejected.** After a plain admission, the controller would remove one of the two equal members, possibly the new one.

**Tests.** `IsrProposalTest.demotedFollowerReplacesADemotedMemberOnlyIfThatCannotReachTheLeader` and `FencingTest.admitsAnUnhealthyReplicaInPlaceOfAnEqualMember` fail without the fix.

**Cost.** It needs cluster version 3, because a controller of 0.2.0 would refuse the proposal.
