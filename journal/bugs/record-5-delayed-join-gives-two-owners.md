# A delayed join of the consumer protocol gave a partition two owners

**Found by** a tester (a model). A Java member abandoned its first heartbeats during packet loss, and joined on a new connection. TCP then delivered an
abandoned join, which freed a partition that the member still read.

**Cause.** A join reports that the member owns nothing. The member ID does not order it, because the client keeps that ID for life.
The same held for a delayed leave, and for a delayed report with the current epoch, which could end a revocation early.

**Fix.** Every ConsumerGroupHeartbeat is [ordered like a commit](record-3-delayed-join-fences-successor.md). A leave counts after a close, unless another
connection has sent a heartbeat of that member since this connection's last one.

**Tests.** `DelayedMembershipTest.abandonedHeartbeatFreesNoPartition`.

**Cost.** One MD5 and one table entry per heartbeat.
