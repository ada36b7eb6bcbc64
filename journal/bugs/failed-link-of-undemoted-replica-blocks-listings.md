# A failed link of a replica that is not demoted failed group listings

**Found by** the author of [an earlier fix](requests-2-one-link-blocks-listings.md), a model.

**Symptom.** One of three brokers is demoted, and another loses its link to the coordinator. After 60 s, it still answered ListGroups with `COORDINATOR_NOT_AVAILABLE`.

**Cause.** `ListingBatch.maySkipCoordinator` never lets a candidate for the next election skip a coordinator, since it cannot distinguish a failed link from a crash.

**Fix.** After 1 s, a broker that may not skip also sends its query via the partition's other replicas. The answer is still the coordinator's, so nothing is omitted.
On six real brokers with three failed links, the Java listing timed out before, and now returns all 60 groups.

**Tests.** In `ListingCoverageTest`, `completesAListingWhileAReplicaThatIsNotDemotedCannotReachTheCoordinator` and `relayedQuerySuppliesTheGroupsOnceTheCoordinatorHasLoaded`.
`failsWithARetriableErrorWhileTheCoordinatorIsUnreachable` and `failsOnADemotedBrokerWhoseImageIsNotConfirmed` now block the relay's route too.

**Cost.** A new field in the query of protocol version 3. During the fault, a listing takes at least 1 s. A candidate with no route via any replica still fails with a retriable error.
