# In a split into halves, the leader's only reachable follower stayed outside the ISR

**Found by** a tester (a model).

**How it showed.** Six brokers were split into {1, 2, 3} and {4, 5, 6}, and 5 and 6 were demoted. An idle partition on [4, 2, 6] got the ISR [4, 2] and refused every write for 45 s.

**Cause.** The controller removed the demoted follower. The leader replaced only a demoted member, and broker 2 was not demoted.

**Fix.** The [same rule](stalled-disk-blocks-demoted-replica.md) as for a stalled disk. A leader that reaches no follower [was fixed later](leader-choice-ignores-links.md).

**Tests.** `IsrProposalTest.demotedFollowerReplacesALaggingMemberThatIsNotDemoted` fails without the fix.

**Cost.** A slow broker can replace a healthy member that lags briefly, and stays in the ISR until that member's readmission.
