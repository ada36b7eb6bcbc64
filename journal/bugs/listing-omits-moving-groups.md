# ListGroups omitted groups during a coordinator handover

A tester (a model) listed it as a lead. The Java admin client got 5 incomplete results without an error in 5,769 listings during 20 handovers of all partitions.

**Cause.** The client merges one listing per broker, and retries only the brokers that are loading. The new coordinator answered before its election, and the
former one after it, most often on such a retry.

**Fix.** A broker that has stopped coordinating a partition since the connection's first attempt answers `NOT_COORDINATOR`, which the client reports. 60 handovers
then gave no incomplete result and 60 errors in 11,452 listings.

**Failed attempt.** Comparing only with the current request's arrival left 18 incomplete results in 60 handovers.

**Tests.** `ListingCoverageTest.completesARetriedListingAfterTheCoordinatorHasMoved`.

**Cost.** A listing that overlaps a handover can fail, and the application must repeat it.

**Replaced** by the fix for [the omission after a restart](list-groups-omission.md), which returns the moved groups instead of the error.
