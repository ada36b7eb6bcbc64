# `cluster status` tells the operator to wait for an election that never ends

**Open.** Found by a tester, which is a model: with three of five brokers and a standby controller killed, the cause stayed `PENDING_REPORTS` in 3 of 3 runs.

**Cause.** `DescribeQuorumRequest.Response` lacks the witnessed version, so `ElectionWait.describeWait` blames brokers that may not apply the election yet.

**Test.** `ElectionWaitTest.electionWithoutWitnessesDoesNotWaitForTheRunningBrokers`, which is expected to fail. It builds the controller's response itself, and must set any component that a fix adds.
