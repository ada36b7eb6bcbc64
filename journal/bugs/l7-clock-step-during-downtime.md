# A clock step during a broker's downtime expired records and offsets

A known issue: if most clocks stepped forward while a broker was down, it deleted records early once it led. It also expired committed offsets early
after any step before its start.

**Cause.** Only a running process can tell a step from elapsed time, by its monotonic clock. Each broker kept that knowledge to itself.

**Fix.** Controllers and brokers report their known steps with each clock reading. A broker adopts a step from before its first vote once two nodes report it,
or one in a cluster with one controller, and reports it in turn. `ClusterClock.isRetainedBeforeStep` keeps a write that is too young without the step.

**Still open.** A step that too few running nodes know of. Stored times cannot distinguish it from downtime. Not counting downtime was rejected: a broker that returns
after two days and leads would keep two more days on all replicas. Steps are not stored, so committed offsets also expire early if all nodes restart at once after a step.
`RetentionClockTest.forwardStepWhileAllNodesAreDownDeletesNothingEarly` is expected to fail.

**Tests.** `RetentionClockTest.forwardStepDuringDowntimeDeletesNothingEarly`, `OffsetsTest.forwardStepBeforeTheStartOfTheCoordinatorExpiresNoOffsetEarly`, `ClockStepTest`.

**Cost.** One byte per clock reading, and up to 64 steps once there are any. After a step of less than the retention time, later writes can expire late by that step.
