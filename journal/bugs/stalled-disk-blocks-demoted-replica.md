# A stalled disk stopped all writes although a demoted replica was usable

**Found by** a tester (a model).

**How it showed.** With three brokers and the link 1-3 down, broker 3 was demoted. Broker 1's volume was then frozen. The ISR stayed [2, 1], and no write was acknowledged in 45 s.

**Cause.** A degraded disk ranks above unreachable peers, so `PartitionInfo.canAdmit` refused broker 3. `IsrPolicy` replaced only a lagging member that was demoted for unreachable peers.

**Fix.** The leader replaces any member that lags or has a degraded disk, if the follower has synced more or the member's connection has closed. A replacement equals an admission followed by a removal, so no safety rule changed. The tester's script then got 1,025 acknowledgments in 45 s.

The replacement can lose its link too, so a degraded replica now keeps following while the ISR depends on a worse one. It is admitted only if a member lags or too few are writable; otherwise the two would alternate.

**Tests.** `IsrProposalTest.demotedFollowerReplacesAMemberWithAStalledDisk` and `replacedDegradedMemberIsReadmittedOnlyIfItsReplacementLags` fail without the fix.

**Cost.** It needs cluster version 3. The degraded disk still gets writes during the demotion. A leader cannot be replaced, so one that defers its handover delays the replacement by up to 15 s.
