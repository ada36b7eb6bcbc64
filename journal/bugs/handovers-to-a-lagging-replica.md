# A lagging preferred replica caused two elections per second

**Found by** a tester, which is a model, in 4 of 4 runs. The preferred replica's link carried half of the write rate. The partition had over 110 leader epochs in 30 s, the median acknowledgment rose from 12 to 200 ms, and the replica stayed in the ISR.

**Cause.** Under quorum commit a member can lag. Each handover to it timed out into an election that it lost, and each new epoch restarted its lag timeout.

**Fix.** That election removes the target from the ISR if it could not win, provided that enough healthy members remain. It stays a voter until it is superseded, as after any removal, and returns by catching up.
A backoff between handovers was not built: it would have to exceed the adaptive lag timeout, and would leave the status wrong meanwhile.
