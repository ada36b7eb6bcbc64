# A drain during another broker's restart breaks the rack spread

**Open.** Found by a tester, which is a model: 4 to 6 of 12 partitions ended with two replicas in one rack in 3 of 3 runs, and the drain printed `Complete.`

**Cause.** `MoveCommand.requestMoves` stores each broker that is fenced at that instant in `reassignment.lost.brokers`, also in the first invocation.

**Test.** `RequestedMovesTest.drainKeepsRacksDistinctIfItStartsDuringARestart`, which is expected to fail. It sends the command's settings itself, so a fix in `MoveCommand` must change that part.
