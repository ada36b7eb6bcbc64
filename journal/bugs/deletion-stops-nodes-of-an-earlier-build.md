# A topic deletion stopped the metadata of earlier 0.3.0 builds

**Found by** a tester (a model). After the controllers' upgrade, one deletion made the other nodes log "MetadataRecord has no subtype with tag 13" and miss all later elections. Upgrades from 0.2.0 were not affected.

**Cause.** The fix for [held first batches](new-topic-holds-first-batches.md) added a record tag to cluster version 3, which those builds also support.

**Fix.** The deleted name is a nullable component of `InitialLeaderEpoch`, which earlier builds skip. The tester's rolling upgrade passes on real processes.

**Cost.** Metadata with tag 13, which was never released or deployed, no longer opens. A controller of an earlier build does not keep the names, so they can count as new.

**Test.** `MetadataRecordTest.usesOnlyTagsThatEveryBuildOfClusterVersion3Decodes` fails without the fix.
