# After one crash, substitutes replace each other without end

**Open.** Found by a tester, which is a model: 120 partitions on two racks caused about 26 ISR changes per second, still after 50 s.

**Cause.** `RackSubstitutes.selectSuccessor` moves every temporary substitute that shares a rack. `SubstitutePlacer.keepsRackSpread` allows a shared rack if the original had a rack conflict, so the successor shares it too.

**Test.** `RackFailureTest.keepsTheSubstituteOfAReplicaThatSharedItsRack`, which is expected to fail.
