# An ambiguous election waits for the operator

**Problem.** Three elections guessed, and each guess could lose acknowledged records.

| Guess | Shown by |
|---|---|
| A failed directory is the one lost disk, so the other disks have lost nothing | Simulator seeds 24225, 36003, 41836, 48094, 101098 and 126999 ([entry](../bugs/seed-24225-old-disk-and-failed-directory.md)) |
| The disks know every broker | [A late broker](../bugs/log-search-misses-added-brokers.md) |
| Of two divergent logs, the higher epoch has the acknowledged records | [One unacknowledged record](../bugs/log-search-elects-unacknowledged-record.md) |

In each case two histories give the controller the same replies and need different winners.

**Rules.**

- A directory that its broker still registers is awaited, whatever its health. A reply from another directory of that broker does not end the wait.
- A log search also waits for failed directories. The design omitted that; `spec/search.pml` loses a record without it in 112 states.
  The broker withholds its search report too, because the report can arrive before the heartbeat with the failure.
- The operator's list of brokers is a metadata record. In the controllers' files alone it would end with the documented removal of the setting, while searches for added partitions continue.
- A search elects only a log of which every other is a proven prefix. A plain forced election is rejected otherwise, because `--all` for one dead broker would else decide
  every divergent partition by the old guess. That also holds after the choice, until the winner has stored its marker.

**Results.** All six seeds failed on `9ada779e`, and passed there with the change of `AwaitedReplicas` alone. Later changes move their schedules, so
`RecoveryElectionTest.electsTheOnlyCopyAfterItsDirectoryRecovers` and `RecoveryWaitIT.corruptLastWalFrameLosesNoRecordWhileTheOtherCopyIsInAFailedDirectory` keep the history.
`partition.pml` had always awaited a failed disk, so the code had differed from its model.

**The printed command.** The metadata cannot tell "about to elect" from "too few intact replicas", for which the status used to print nothing. The controller now lists each
election's candidates and divergent logs. A dry run of the forced election was rejected as the source: it passes the admin queue and waits for the brokers.
The command keeps its prompt, and has the status command's connection options.

**Cost.** A disk that breaks in a full outage keeps its partitions offline until an operator acts. An ordinary uncommitted suffix of a former leader makes a search ambiguous, although
its epochs would have decided correctly: the search cannot know that there was only one history.

## Log searches in the simulator

The scenario `METADATA_LOSS` discards a suffix of the committed metadata under the other faults. Its seed 7 failed at once: the lost entries had lowered k from 3 to 2, so after the search the
metadata claimed three copies of records that had two. I found no election that this misleads, but the claim is false, and a search cannot know the lost values. It now sets the k of
recovery to 1, until the leader confirms the copies. The scenario has one history, so its logs diverge only by uncommitted suffixes; two histories are left to `search.pml` and `ElectionWaitIT`.

## Former members during a backfill

A recovery election waited for a replica that had left the ISR as long as fewer than k members were complete, which the operations page denied. I first took the wait to be necessary,
since that replica may have the only other copy of old records. But the election compares positions, and deletes no log. If the complete member has lost its tail unnoticed, the incomplete
one wins, and its absent range stays absent until the former member returns. Superseding therefore counts durable positions. A raise of k still counts complete copies.
`tail-join-undetected-rollback` is safe in 4,646,848 states, and the three `no-contiguous` checks still fail.
