# Three errors in the cancellation of moves

| Symptom | Cause | Fix |
|---|---|---|
| A cancellation succeeded, but an operator's reassignment completed | The return of a relocated replica was inferred from the added broker, so any reassignment that added only that broker counted as one, and its cancellation was ignored | `DirectoryTarget` stores the assignment from before the relocation, and a cancellation restores it. Restoring the original replicas instead would leave the replica on the temporary broker |
| Cancelling a higher replication factor during a drain added the replica again | The drain's `DirectoryTarget` recorded the pending factor as one to restore | It records at most the factor before the running reassignment |
| A producer without idempotence that connected during a copy lost its leader | Only the start of a move checked for such producers | Each plan cancels such a copy. The reason of a move is not stored, so the plan spares those that a request, a rack conflict or a directory above 75% can explain |

A tester showed the first on real processes. The others were leads from reading, which `RequestedMovesTest` and `AutomaticMovesTest` confirmed.
