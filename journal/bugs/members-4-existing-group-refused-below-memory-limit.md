# An existing group could not restart above three quarters of the group memory

**Found by** a tester (a model). The only consumer of a group with offsets restarted, and failed with `GROUP_MAX_SIZE_REACHED` at 80% of the memory.

**Cause.** The consumer protocol counted every group without members as new.

**Fix.** `LiveGroups` decides that for both protocols, by whether the group exists.

**Test.** `MemoryLimitTest.groupWithOnlyOffsetsGetsAConsumerAboveThreeQuarters`. **Cost.** None.
