# A former leader served a deleted topic under its lease

**Found by** a tester (a model), with `broker.session.timeout.ms=9000` and a firewall that resets the leader's connections. That leader served the old records after
DeleteTopics had succeeded, and after a write to the recreated topic.

**Cause.** The reset fenced the leader at once, while its lease from the controller continued. The deletion waited only for the followers' evidence, of 1.5 s.

**Fix.** `TopicTombstones` also waits until no broker that lacks the deletion can hold a lease from before it.

**Test.** `TopicRecreationTest.acknowledgesNoDeletionDuringTheControllerLeaseOfAFencedLeader` fails without the fix.

**Cost.** None with the default timeout. With a longer one, a deletion waits until a stopped broker has been silent for that long.
