# A drain did not wait for permanent substitutes

A tester (a model) drained a broker that permanent substitutes were replacing. The command exited with 4 after a second.

**Cause.** `MoveExecutor` waited only for reassignments, while the result counted every replica of the broker.

**Fix.** It waits for every unfinished partition, and plans again if one has no reassignment.

**Test.** `LostReplicaIT.drainWaitsForPermanentSubstitutes`.

**Cost.** A drain whose substitute cannot be released waits until `--timeout` and prints the obstacle.
