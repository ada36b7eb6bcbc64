# Deferred data is not scrubbed

**Open.** It was a known issue without a test, and a model wrote one.

**Symptom.** A corrupt batch of a follower is still not repaired after six scrub intervals, and is unreadable once the peers have failed.

**Cause.** `Scrubber` skips unsorted segments. See [the decision](../decisions/deferred-writes.md).

**Test.** `DeferredWriteTest.scrubRepairsDeferredData` is expected to fail.
