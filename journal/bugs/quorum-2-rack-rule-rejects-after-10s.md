# With a rack out, a long disk stall rejects all writes

**Open.** Found by a tester, which is a model: writes got `NOT_ENOUGH_REPLICAS` after about 13 s of the stall, in 3 of 3 runs.

**Cause.** The degraded follower unsubscribes, and `ReplicationReceiver` closes its unused connection after 10 s. `RackMonitor.isResponsive` depends on that connection, so it counts the rack as failed.

**Test.** `LastRackTest.hidesADiskStallOf20SecondsInTheSecondRack`, which is expected to fail.
