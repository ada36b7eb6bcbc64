# One flipped byte in one WAL lost an acknowledged record

**Found by** a tester, which is a model.

**How it showed.** After a full outage, one broker's last WAL frame was corrupt and the broker with the other copy started late. After 10 s a leader without the record reused its offset.

**Cause.** A corrupt last frame looks like a torn write, so the directory kept its ID and counted as intact. The recovery election then stopped waiting for the third replica.

**Fix.** By default no timeout ends the wait for a replica that may hold the only other copy. It ends when that replica answers, when its directory is failed or no longer registered, or with a forced election. Unregistering cannot end it, because a broker with replicas cannot be unregistered.

A broker that died long before the outage would have blocked every election. So a leader now confirms when its ISR alone holds k durable copies, and the metadata lists the former members as superseded. With a configured timeout, a replica that discarded a frame does not count.

**Test.** `RecoveryWaitIT`, which replaces a script that required the timed election; `RecoveryElectionTest.waitsWithoutTimeoutForReplicaThatMayHoldTheOnlyOtherCopy` and `configuredTimeoutDoesNotCountReplicaThatDiscardedAFrame`; `RecoveryTest.corruptLastFrameIsReportedAsDiscarded`. In the model, `undetected-rollback` is safe under the default rule, and the former `rollback-and-timeout` is now the removed rule `no-recovery-wait`.

**Cost.** Availability: a partition whose ISR member dies in an outage stays offline until an operator acts, where it returned after 10 s. Each ISR shrink writes one more metadata record per partition. With a configured timeout, the discarded frame is forgotten if both its broker and the active controller restart again.
