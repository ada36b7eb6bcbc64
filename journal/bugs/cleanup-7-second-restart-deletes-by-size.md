# Two restarts cut a log to a third of `retention.bytes`

A tester (a model) restarted one broker twice, and all replicas kept 3 MB of 8 MiB.

**Cause.** Replay puts deleted batches back into the tail, and the size counted them. Every replica deleted by its own size, and its log start was adopted once it led.

**Fix.** Only the leader deletes (`ExpiryConfirmation`). It sums the committed bytes after a candidate, newest first, so no batch before it counts, and the tail counts only where no extent does.
An absent range no longer stops retention, since a leader with one would stop it on all replicas: its bytes do not count, and its time is that of the skip.

**Tests.** `RetentionSizeTest.replayedBatchesBelowTheStartOffsetDoNotCount` and `uncommittedBatchesDoNotCount`. `LogRangesTest.retentionStopsAtAnAbsentRange` is replaced by `absentBytesDoNotCountForRetention` and
`absentRangeExpiresByTheTimeOfItsSkip`.

**Cost.** A follower whose segments end at other offsets than the leader's keeps up to one more segment.
