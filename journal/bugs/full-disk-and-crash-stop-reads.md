# With one full directory, the leader's crash stopped the reads

A tester (a model) killed the leader while the third replica was full, and ListOffsets failed until it returned.

**Cause.** A full follower subscribed only if the ISR had fewer than k members, and the fenced leader still counted. So the new marker never committed.

**Fix.** It subscribes if too few members are writable. It refuses committed batches, so the leader lets it skip them at once; in the offsets topic, which has no skips, it takes them.

**Tests.** `FullFollowerTest.fullFollowerReplacesAFencedIsrMember`.

**Cost.** A full directory can take the backlog of the offsets topic, up to its memory budget.
