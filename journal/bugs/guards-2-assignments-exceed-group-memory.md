# Assignments ignored `group.memory.bytes`

**Found by** a tester (a model). 400 groups subscribed to a topic that was then created with 6,000 partitions. The groups took nine times their limit, and
brokers ran out of heap, also after a restart.

**Cause.** Only members and subscriptions were admitted. Partitions were charged after their assignment.

**Fix.** A topic enters a group's target only if the memory admits both copies of all its partitions. See [the design](../decisions/group-assignment-limits.md).

**Tests.** `AssignmentLimitTest`, `RetainedStateTest.storedAssignmentsAreCompact`.

**Cost.** At the limit, a new topic stays unassigned, and a group without any partition gets `GROUP_MAX_SIZE_REACHED`.
