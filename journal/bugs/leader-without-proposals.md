# A leader whose proposals could not reach the controller kept its partitions

A tester (a model) dropped a leader's packets above 1,400 bytes to the controllers and restarted its followers in turn. Neither was readmitted, and all 300 partitions refused writes.

**Cause.** Heartbeats are small and have their own connection, so the broker looked healthy while every batch of proposals timed out.

**Fix.** `ControllerProber` sends the active controller 9,000 bytes every second on a separate connection, and heartbeats report the age of an unanswered probe.
From 3 s, the controller counts as a lost peer of that broker, unless most brokers report the same.
Padding the real heartbeats was rejected: an MTU mismatch at the controller would fence every broker.

**Tests.** `ImpairmentTest`: `demotesLeaderWhoseLargeMessagesDoNotReachTheController` and `demotesNobodyIfLargeMessagesOfMostBrokersDoNotReachTheController`.

**Cost.** One connection and 9 KB/s from each broker to the active controller. Older controllers skip both new fields.
