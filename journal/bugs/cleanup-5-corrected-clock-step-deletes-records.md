# A corrected clock step deleted records at a later restart

A tester (a model) stepped all clocks back by 4 days for 5 s, and a later restart deleted all records.

**Cause.** Each retention check lowered all write times to the vote, and a checkpoint stored them.

**Fix.** A write time is never lowered, and a new one does not follow a backward step of a quorum. A forward step of a quorum raises the stored times and starts a checkpoint, since it may be a correction.
A future write time no longer needs lowering: an extent also expires by its age on the monotonic clock, or with any later extent. Compaction uses that age too.

A step while the broker is down has [its own entry](l7-clock-step-during-downtime.md).

**Tests.** `RetentionClockTest`: `correctedBackwardStepDoesNotLowerAWriteTime`, `batchWrittenDuringABackwardStepKeepsItsRetentionTime`, `forwardStepOfAllClocksDeletesNothingEarlyAfterARestart`, and the two
`futureWriteTime` tests.

**Cost.** After a step of most clocks, records can stay until the leader has run for `retention.ms`. After a backward step, offsets that are committed before the next restart expire late by that step.
