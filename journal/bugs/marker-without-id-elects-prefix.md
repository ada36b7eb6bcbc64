# A marker without an ID let a prefix win a log search

**Found by** a tester (a model), on real processes. After an accepted loss of metadata, 200 of 300 acknowledged records went to the quarantine.

**Cause.** The search compared epoch markers with `equals`. The outdated replica ran 0.2.0 when it replicated the common marker, so its copy had no ID.

**Fix.** The search and the replicas share `EpochMarker.matchesId`, in which an unknown ID matches every ID. The search still requires equal epochs and offsets.

**Test.** `LogSearchTest.logWinsOverItsPrefixWhoseMarkerHasNoId` fails without the fix.
The reproduction on real processes passes with the fix.

**Cost.** If two histories started one epoch at one offset and a marker has no ID, the longer log wins.
Their divergence [remains undetected](reused-leader-epoch-diverges.md) with either winner.
