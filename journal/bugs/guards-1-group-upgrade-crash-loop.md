# A group's protocol upgrade stored unchecked partitions

**Found by** a tester (a model). Classic members reported 100,000 partitions that did not exist. A rejected ConsumerGroupHeartbeat still converted and stored
each group, and brokers ran out of heap, also after restarts.

**Cause.** The conversion was written before any admission, and the parser accepted any partition index.

**Fix.** The parser omits partitions that do not exist. The conversion asks for memory after each member, and replaces the classic group only if the join
is accepted. What release 0.4.0 has stored now takes 12 bytes of heap per partition; see [the design](../decisions/group-assignment-limits.md).

**Tests.** The three tests of `ProtocolMigrationTest` on memory, size and missing partitions, and `RetainedStateTest`.

**Cost.** An upgrade needs free memory for both protocols' copies of the group.
