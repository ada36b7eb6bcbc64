# A dead process's delayed JoinGroup fenced its successor

**Found by** a tester (a model). A static librdkafka member subscribed during a network cut and was killed. The kernel retransmitted its JoinGroup after
the successor had joined, which then failed with `FENCED_INSTANCE_ID`.

**Cause.** Commits passed `LateCommitFilter`, but membership requests carried no origin.

**Fix.** They now pass the same filter, with a history of their own in which each member ID and instance ID is a resource (`MemberResources`).

| Request | Checks | Needs an open connection |
|---|---|---|
| JoinGroup | Its member ID, or its instance ID if it has none | Yes |
| ConsumerGroupHeartbeat | Its member ID, and in a join its instance ID | In a join |
| LeaveGroup | Each instance ID that comes without a member ID | No |

A classic Heartbeat, SyncGroup or leave by member ID is not checked, because the generation or the ID fences it. franz-go also sends heartbeats and joins
on different connections, so a check would delay each of its rebalances.

**Tests.** `DelayedMembershipTest`.

**Cost.** A request waits up to 500 ms for its connection's close if another connection changed the same member during its idle time.
The history takes an estimated 100 KB per coordinator, and 200 bytes per member.
