# A paused leader appended an old record again

A tester (a model) resumed a leader after its producer had retried elsewhere and exited. The log became `[0, 1, 2, 3, 4, 1]`.

**Cause.** The same as for [the timed-out batches](history-4-forwarding-after-timeout.md).

**Fix.** See there.

**Tests.** `ForwardingTest.batchThatIsReadAfterAPauseIsNotForwarded`.

**Cost.** See there.
