# After a disk stall, a tiered partition rejected writes permanently

A tester (a model) stalled a small leader's disk for 50 s. Writes and uploads stopped 15 s after the stall had ended.

**Cause.** The upload needed the oldest absent offset. Backfill copied the newest first and paused without spare space, which only an upload could free.

**Fix.** An upload reads absent and corrupt offsets from a peer. If no admitted peer has one, it requests a backfill that ignores the spare space, and that can declare a loss.

**Tests.** `FailoverReadTest.leaderWithoutSpareSpaceUploadsItsAbsentRange`.

**Cost.** See [the decision](../decisions/disk-space-admission.md#costs).
