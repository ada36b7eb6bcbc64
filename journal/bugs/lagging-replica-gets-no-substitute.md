# A replica that never caught up was never replaced

Found by a model. A replica whose broker reported no fault could stay outside the ISR indefinitely.

**Cause.** The grace period ran only for a broker or directory with a reported fault, or for a replica that already had a substitute.

**Fix.** `LaggingReplicas` samples the ISRs at least every 10 s. A healthy replica that is outside its ISR in every sample for the return delay and the grace period gets a permanent substitute. Time without a leader,
in a reassignment or under a topic's throttle restarts the measurement. The existing timer was not reused because it belongs to a directory, so short lags of different partitions would add up.

**Tests.** `SubstitutePolicyTest`: `replicaThatNeverCatchesUpGetsASubstitute`, `substituteOfALaggingReplicaStaysUntilThatReplicaRejoins` and `lagsShorterThanTheGracePeriodGetNoSubstitute`.

**Cost.** One scan of all partitions per sample. A new active controller restarts the measurement, and abandons an unfinished replacement of such a replica.
