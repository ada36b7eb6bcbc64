# Transaction updates after a gap in the log

## Problem

An update of a transactional ID is a conditional delta: it names a producer ID and a number, and says nothing about the epoch or the earlier participants. After a skipped range, [no later update applied](../bugs/skipped-range-aborts-later-commit.md).

## Options

None was measured.

| Option | Result |
|---|---|
| Adopt a higher number after a skip | The epoch stays unknown. A participant takes a decision with a lower epoch for applied, so the commit is still lost. It also needs a flag that only the skipping replica has |
| Each update carries the whole state | That includes the undelivered decisions, so an entry would grow with the transaction rate |
| A decision without an epoch, matched by its number | Changes the participant's rules for a rare recovery, and does not restore lost participants |
| Each update carries a base state of fixed size, and a decision also its participants | Chosen |

## The rule

The base state has the log offset up to which its writer had replayed. If the ID's producer ID and number have not changed since that offset, the update is not outdated, so any difference comes from a gap on one side. The replica then adopts the base state.
In a log without gaps the states are equal, so the rule changes nothing, and release 0.4.0, which skips the new field, derives the same state.

The first design had a flag for "this replica has skipped a range". It failed in the other direction: a follower that had applied the range would have ignored the skipping leader's updates for good, and could lead later.

The base state also has the lowest undelivered number. Without it, a decision whose delivery was recorded in the gap would be sent again. A partition forgets numbers after 15 minutes, and would end a later transaction with it.

A decision lists at most 10,000 participants again, because one above the size limit of an entry could never be written.
