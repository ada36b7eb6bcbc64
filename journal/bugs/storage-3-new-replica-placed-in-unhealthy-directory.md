# New replicas went to a stalled or full directory

A tester (a model) stalled one of a broker's two directories. Half of its substitutes went there, and never joined the ISR.

**Cause.** The controller rates a new replica by the broker's best directory, but `ShardLogs` took any that had not failed.

**Fix.** It takes the healthiest, and then the one with the fewest logs. That covers substitutes, moves and replaced disks.

**Test.** `NewReplicaTest.goesToAHealthyDirectory`.

**Cost.** Replicas that arrive during a stall stay on the other directories.
