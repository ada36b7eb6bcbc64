# During an upgrade from 0.3.0, one rack acknowledged writes

A tester (a model) upgraded the controllers, and failed two of three racks in turn. The last rack acknowledged 400 records, which were lost with its disks. Either release alone rejects them.

**Cause.** The controller placed substitutes in another replica's rack at any cluster version. Only the leaders' rack rule makes that safe, and 0.3.0 lacks it. It is the mistake of [the rebalance](ops-2-rebalance-drops-replicas-before-version-4.md) again.

**Fix.** Such substitutes need cluster version 4.

**Test.** `RackFailureTest.sharesNoRackWhileALeaderMayLackTheRackRule`.

**Cost.** Until then, a failed rack without a spare one has no substitutes, as in 0.3.0.
