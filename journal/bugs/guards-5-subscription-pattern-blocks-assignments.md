# One tenant's patterns stopped the assignments of other groups

**Found by** a tester (a model). A user without any topic permission joined and left 50 groups with `(.*){1000}x`. Another group got no assignment in 60 s.

**Cause.** All computations ran to their end in one FIFO queue, also for closed groups, and matched a name before they checked its ACL.

**Fix.** They run in slices of 2 ms in a fair queue, and end with their group. The ACL comes first, and a pattern tests each topic once. See [the design](../decisions/group-assignment-limits.md).

**Test.** `AssignmentLimitTest.computationRunsInSlicesAndEndsWithItsGroup`. In the tester's case, the other group now waits 0.1 s.

**Cost.** A pattern is compiled again in each slice.
