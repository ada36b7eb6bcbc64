# A leader moved after its disk had recovered

**Found by** simulator seed 10028. A stall outlasted `substitute.grace.period.ms`, so the substitute of the leader
became permanent. The leader deferred its handover, recovered and backfilled, and was then moved by a timeout.

**Cause.** The report of the backfill withdrew the handover, and the same change set it again: the substitute was still
the slot's preferred member, until the next pass of `SubstitutePolicy` 184 ms later. A handover to a healthy target is
never reconsidered, and this one was no longer deferrable.

**Options.** Repeating the withdrawal after the substitute's removal races with the handover's timeout of 300 ms, since
a pass can take longer. Instead, a healthy and complete assigned replica in the ISR now counts as preferred, because
that pass will retire its substitutes. A cordoned one does not.

**A second cause.** The first deterministic test failed earlier than the seed: a leader with a permanent substitute does
not backfill, so its handover was not deferrable once its disk was healthy. A leader now gets no permanent substitute,
which could not enter its slot anyway. It gets one in the first pass after a handover. The first cause remained for
temporary substitutes, whose pass is deferred when over 1,000 partitions are affected.

**Test.** `RecoveredLeaderTest`, which replaces the replay of the seed.
