# Model checking

## Problem

The timed recovery election, the witness, reassignment, changing k, snapshots and producer state rested on reasoning alone.
The models in `spec/` follow the implemented code, not the first design, because the two differ in just these places.

## Making the search finish

Four abstractions keep an exhaustive search of three brokers at 1 to 3 million states for the quick checks. They were applied
together, and no model with explicit message queues was built for comparison.

- A log is a bit mask with one marker and one record per epoch, so prefix and position comparisons are single operators.
- Partition and broker epochs are only compared for equality. Sets of "still current" replace the counters, and ISR changes
  need no bound.
- Reports arrive at once and are used late. Knowing more only enables more steps of a leader, so this includes every delay.
- The invariants describe the next election and the next power loss, which saves one epoch and three restarts.

Applying a follower's metadata at once when its role stays the same gained little by itself: 2.33 to 2.12 million states in
`reassignment`.

Hash compaction (`-DHC4`) was tried for the long checks and dropped. It needs about a third of the memory, but it missed
states: `delayed-images` had 16,423,090 with it and 16,491,969 without.

A removed rule can fail for the wrong reason. The first `NO_EPOCH_MARKER` failed within 210 states, but the model's high
watermark relied on the marker to cover earlier epochs. With that corrected, it fails on a deposed leader's late commit. The
shortest counterexamples of twelve removed rules in `partition.pml` were read step by step.

## Faults found

All three were suspected from reading the code, then confirmed by the model and by a failing test in `RecoveryElectionTest`.

**A wiped replica won a recovery election** (`NO_INTACT_WINNER`). It had caught up in memory, had the highest position, and
the election recorded its new directory as intact. After a power loss, it and a lagging replica were two intact answers
without the record. The first design needed such winners, since it elected once all n had answered. With n - k + 1 intact
answers always required, they add nothing.

**A deleted log won a recovery election** (`NO_ADMITTED_WINNER`). A new replica answered, a cancellation removed it, and a
second reassignment added it again. Neither the leader epoch nor its broker epoch had changed, so its answer still counted.

| Option | Verdict |
|---|---|
| A replica that is not intact reports its durable position | Fixes only the first fault |
| Answers carry the partition epoch | Fixes only the second, and changes the protocol |
| Only intact replicas win | Fixes both; chosen |

**A forced election led to a second, silent loss** (`NO_FORCED_READMISSION`). A follower that had committed more than the
forced leader discards its whole log, because storage cannot truncate committed data. It still counted as intact. If the
leader then stayed down for 10 s while both followers caught up, they elected one of themselves and dropped records that the
forced election had kept. The election now revokes the followers' directory IDs until they are readmitted. Recording them as
never admitted was rejected: a reassignment would then drop them at once, and k would follow the lower replica count. The cost
was [another forced election](../bugs/restart-after-forced-election.md) if the leader restarted before a follower had rejoined.

## The rollback window cannot be closed

A record is durable on A and B, and C does not have it. B returns with a disk that lacks the record, and A stays down. B and C
see exactly what they would see if B had crashed before its sync, and then electing is right. Only a party that knew of the
write can tell the difference.

| Option | Verdict |
|---|---|
| Peers as witnesses | A peer that answers and knows of the record has it, so its position already wins |
| Persist the witness before acknowledging | Puts the controller on the write path |
| Never count a restarted replica after the timeout | A power loss with one dead broker would need an operator for every partition |
| Persist witnesses more often | Helps only if the controller fails over too: it already compares the last heartbeat (200 ms) and persists it when it fences |

So the window stays, as an expected counterexample. A large `recovery.election.wait.ms` trades it for availability.

## Suspected, but safe within the bounds

A fenced ISR member that returns during a recovery election; admission of a new directory ID; n and k while a reassignment
grows, shrinks or is cancelled; k lowered and raised again; a snapshot whose last marker is uncommitted; a snapshot whose
producer history is ahead of the follower's log.
