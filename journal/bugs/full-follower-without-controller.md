# Without a controller, a follower's full directory stopped the reads

A tester (a model) filled a follower while no controller ran, and Produce and ListOffsets failed.

**Cause.** The follower unsubscribed after refusing a batch. Without a lease, the leader needs a stream to every ISR member to confirm its leadership.

**Fix.** An ISR member that refuses a batch keeps its subscription, and ignores its entries until it has capacity.

Writes still fail retriably: each ISR member must receive a record, and only a controller can remove one. Taking records into memory was rejected. Their flushes would use up the reserve in which
a full directory stores markers and checkpoints, and writes would stop anyway.

**Tests.** `FullFollowerTest.fullFollowerConfirmsTheLeaderWithoutAController`.

**Cost.** The leader sends data that the follower ignores, until it removes that follower.

**Why the writes stay open.** A returning controller may elect any member of the ISR that it last recorded. A write that is acknowledged without the full member would be lost in its election, and that
member can store only a bounded amount. `FullFollowerTest.writesContinueWithoutAController` is expected to fail.
