# One failed link between brokers failed every Java group listing

**Found by** a tester (a model). With the packets between two brokers dropped, all 60 groups committed, but `Admin.listGroups` timed out. It was a regression of [the ListGroups fix](list-groups-omission.md).

**Cause.** Every broker needed an answer from every coordinator, and a demoted broker stays in the clients' metadata.

**Fix.** A broker that is demoted, or has no replica of the partition, skips an unreachable coordinator after 1 s. That needs a lease from after the request, and the leader epoch of the request's arrival. The other replicas still wait, so the successor of a crashed coordinator lists its groups.

**Rejected.** Relaying the query does not help a broker that reaches no peer.

**Tests.** In `ListingCoverageTest`, the two `...CannotReachTheCoordinator` and the two `failsOnADemotedBroker...` tests.

**Cost.** During the fault, a listing takes at least 1 s. A skipping broker does not supply the groups to a client whose cached broker list lacks their coordinator. A replica that is not demoted, for example because a third of the brokers already are, [still fails](failed-link-of-undemoted-replica-blocks-listings.md) with a retriable error.
