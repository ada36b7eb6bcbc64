# A lost move target was replaced in the wrong rack

A tester (a model) killed the target of a move within a rack. Three of four partitions ended with two replicas in one rack.

**Cause.** `SubstitutePlacer` allowed a substitute as many rack conflicts as its original has, and counted the departing replica as one.

**Fix.** The rule is checked separately for the original replicas and for the targets, in each set that contains the slot.

**Test.** `SubstitutePolicyTest.keepsTheRackOfALostMoveTarget`.

**Cost.** If the target's rack has no other free broker, it gets no substitute, and the departing replica stays until the move is changed.
