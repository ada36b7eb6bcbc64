# Open: a handover reorders a batch that is delayed by over 100 ms

A tester (a model) saw 12 reorderings in 70 handovers with a Java producer without idempotence that renewed its SCRAM session every second, and none without
the renewals. It also saw 3 in the first handover of cold JVMs on busy cores.

**Cause.** Inferred, not traced. The client holds a Produce request during a re-authentication, and meanwhile sends later batches to the new leader. That leader
waits only 100 ms for batches via its predecessor. A new connection's wait for its quota delays a request in the same way.

| Option, not built | Reason |
|---|---|
| A longer wait | It delays every connection's first batch after an election, and any limit can be exceeded |
| The former leader reports such connections to its successor | It needs a new message, and must watch each former producer until that has learned of the move. It does not cover a slow client or JVM |

**Test.** `ForwardingTest.batchThatReachesTheFormerLeaderLateKeepsItsOrder`, expected to fail.
