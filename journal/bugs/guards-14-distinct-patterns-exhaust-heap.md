# Many distinct patterns exhausted the heap

**Found by** a tester (a model). 3,000 members of one group had distinct patterns for 3,000 topics. The broker ran out of heap, also after a restart.

**Cause.** The target kept an uncharged tree of topics for each subscription, and the assignors a reference for each pair.

**Fix.** A subscription's topics are a charged bit set, and the assignors keep nothing for a pair. See [the design](../decisions/group-assignment-limits.md).

**Test.** `RetainedStateTest.distinctPatternsTakeOneBitPerTopic`.

**Cost.** An assignor tests every distinct set of topics for each topic, not only the subscribers'.
