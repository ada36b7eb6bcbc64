# A substitute and its returned original blocked each other

A tester (a model) restarted one broker of a partition with two replicas and lost the other. Two healthy brokers held the log, and writes were refused for good.

**Cause.** Both were in one slot. A release needs k complete ISR members, and the lost slot had no broker left for a substitute.

**Fix.** If fewer than k slots are available, `SubstitutePolicy` reassigns the lost slot to the surplus substitute. That splits a slot, which
the model already allows. A similar wait was in the limit on permanent replacements: finished copies counted while their release needed a further one.

**Rejected.** Moving the substitute into the lost slot. A record that only those two hold would be in one slot, and a recovery election could miss it.

**Tests.** In `LostReplicaTest`: `surplusSubstituteGetsTheSlotOfALostReplica`, `surplusSubstituteIsReleasedWhileEnoughSlotsAreAvailable` and
`finishedCopiesDoNotCountTowardTheReplacementLimit`.

**Cost.** The assignment changes permanently, even if the second outage is short.
