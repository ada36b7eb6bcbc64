# Without a controller, an ISR member never passed evicted records

A tester (a model) paused a follower during a controller outage, until the leader had evicted what it lacked. After the other follower failed, nothing was acknowledged.

**Cause.** A stream read only the leader's log. A member may not skip, and cannot leave the ISR without a controller.

**Fix.** A member's stream reads evicted and dropped offsets from the store or a peer. Compacted topics are excluded, since those copies may lack records that the producer history needs.

**Tests.** `FailoverReadTest.laggingMemberGetsEvictedRecordsWithoutAController`.

**Cost.** A lagging member causes reads from the store until it has caught up or left the ISR.
