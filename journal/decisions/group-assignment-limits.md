# The memory and CPU time of group assignments

**Problem.** Testers (models) ended brokers with [assignments](../bugs/guards-2-assignments-exceed-group-memory.md),
[an upgrade](../bugs/guards-1-group-upgrade-crash-loop.md) and [patterns](../bugs/guards-14-distinct-patterns-exhaust-heap.md), and
[starved other groups](../bugs/guards-5-subscription-pattern-blocks-assignments.md). Release 0.4.0 has stored that state, so admission alone leaves
those brokers unable to start. Only the chosen options were built.

## Where to admit a partition

| Option | Result |
|---|---|
| When a member gains it | A move frees memory that another group can take, and the partition then has no reader. The target stays uncharged |
| The whole target or nothing | One oversized topic stops every later rebalance of the group |
| **Each topic, when it enters the target** | Moves need no admission, and the other topics keep rebalancing |

A group gets credit for the partitions of its previous target, or for as many as it owns. My first version took the highest owned index, with which one
claimed partition would have admitted a whole topic. A group that has no partition and gets none fails with `GROUP_MAX_SIZE_REACHED`. Any other waits,
because that error is fatal to clients.

## Stored state

Dropping members at the start would give partitions two owners. The stored format is unchanged, but `ConsumerMember` copies its collections into arrays:
20 bytes per partition instead of about 160. A partition is charged with 96 bytes per copy, which covers a topic ID for each and the coordinator's indexes.

## Slices

`Steps` keeps nested loops on a stack, so the assignors read as before and can pause after any iteration. A virtual thread would not be deterministic
in the simulator. A paused computation holds no compiled pattern and no image of its own. `TopicIndex` gives each topic a stable number, so a pattern's
matches are a bit set, and a new topic costs each pattern one match. Fairness is between groups.

## Bounds

"Charged" means counted in `group.memory.bytes`.

| Structure | Bound |
|---|---|
| Stored groups, members, offsets and pending offsets | Charged, and admitted by their leader. A follower [discards them](../bugs/follower-exceeds-group-memory.md) above its limit |
| Stored transactional IDs | The same, in `transaction.memory.bytes` |
| Live members, subscriptions and pending member IDs | Charged and admitted, with the store's copy until its commit. 10,000 pending IDs per group |
| A target, its partitions, and the assignor's arrays | Charged and admitted by topic. One computation per group |
| Bit sets of a subscription | Charged. Above 2 KiB, admitted up to a quarter above the limit; otherwise the previous target stays |
| Unwritten changes | One per member. Those of removed members are charged |
| Names in classic metadata | 10,000 per member, and 110,000 per group, during one request |
| `TopicIndex` | Not charged. Twice the cluster's topics plus 1,024, once per broker |
| Histories of `LateCommitFilter` | Not charged. Per coordinator, twice 4,096 offsets and twice 1,024 members, plus entries in proportion to its store |
| Held writes, load waiters and held responses | One per request in flight, whose heap is charged to the client pools. A held JoinGroup or SyncGroup is one per member |
| Restored members' silence | One entry per stored member, within its estimate |
| A snapshot being written or a listing | References to the store's objects; not examined further |

**Still on the event loop:** the conversion of one classic group, in time proportional to its metadata, and one member's reconciliation, in time
proportional to its partitions.
