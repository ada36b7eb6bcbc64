# A reassignment to fewer replicas lowered `min.insync.replicas` when it started

**Found by** a tester, which is a model, by reading. A unit test reproduced it.

**How it showed.** During a move from three replicas to one new one, a record was acknowledged from one disk, even if the move was cancelled later.

**Cause.** The minimum was capped by the target count for the whole reassignment.

**Fix.** The cap applies only while all targets are complete ISR members, which is the step before completion. `spec/controller.h` has the same rule.

**Test.** `ReassignmentTest.keepsMinimumUntilASmallerTargetIsReady`.

**Cost.** A partition below its minimum accepts writes only once the target is ready.
