# A reassignment after a log search dropped the logs that it had found

**Found by** a tester, which is a model, by reading the code. It was reproduced in a controller test, not on real processes.

**Cause.** The brokers with such logs became replicas that were never admitted, which the controller drops when the targets change. An incomplete leader could then not copy its absent ranges from them.

**Fix.** The election records each of them as revoked, like the other followers, so only the leader drops it, once the targets are complete.

**Test.** `LogSearchTest.reassignmentKeepsTheLogsThatTheSearchFound`.

**Cost.** Until the move ends, those replicas raise the number of answers that a recovery election needs.
