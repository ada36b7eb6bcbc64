# A member was assigned a topic that its pattern does not match

**Found by** a tester (a model). A static successor, or a member that subscribed again, first got the partitions of the former pattern. It read them and
committed their offsets, so their real subscriber skipped records.

**Cause.** A large target or one with a pattern is computed on another thread. Until it was known, a member kept its predecessor's partitions or used its
own former target, and nothing compared those with its subscription.

**Fix.** A target's entry names its subscription, and is used only for an equal one. Each read removes deleted topics and those that the ACLs now deny.
Until the entry exists, a member keeps only the topics that it names. A running member with a pattern gets no assignment in that time.
Entries of static members are keyed by instance ID, so a successor with the same subscription keeps its partitions.

The classic protocol had the same mistake: a static successor with other topics resumed its predecessor's assignment. It now starts a rebalance.

**Tests.** `OutdatedTargetTest`, `StaticMembershipTest.successorWithOtherTopicsStartsARebalance`.

**Cost.** A successor with a pattern gets its partitions one heartbeat later, after 50 ms, if its principal or host differs or the coordinator has moved.
