# A failed link of a replica that is not demoted fails group listings

**Found by** the author of [an earlier fix](bug-requests-2-one-link-blocks-listings.md), a model. It repeats in a unit test, and was not run on real processes.

**Symptom.** One of three brokers is demoted, and another loses its link to the coordinator. After 60 s, it answers ListGroups with `COORDINATOR_NOT_AVAILABLE`.

**Cause.** `ListingBatch.maySkipCoordinator` never lets a candidate for the next election skip a coordinator, since it cannot distinguish a failed link from a crash.

**Open.** No fix was attempted.

**Test.** `ListingCoverageTest.completesAListingWhileAReplicaThatIsNotDemotedCannotReachTheCoordinator` is expected to fail. It sets the demotion itself, without a controller.
