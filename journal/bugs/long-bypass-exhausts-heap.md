# A WAL bypass of hours could exhaust the heap

Found by reading (a model). A disk limits none of these, because a [bypass](../decisions/wal-bypass.md) writes nothing.

| What accumulated during a stall | Now |
|---|---|
| Per log start: the leader's callback, an absent offset and its barrier | One deferred action per key. A later one replaces the earlier |
| Per log start before drops are allowed: a deferred entry | One per batch in memory |
| Per remote head: an entry and two barriers | Only the newest head is journaled |
| One absent range per `segment.bytes` or `segment.ms`, and one per journal update on a slow disk | A range extends across updates, and may grow to 1/32 of the bypass's ranges. Their number is logarithmic |
| One encoded producer history per end of a bypass, on the heap | It waits off the heap as pinned memory, so a full reserve stops the next bypass |

**Tests.** `LongBypassTest`.

**Cost.** During a bypass, retention can keep 1/32 more than its limit.
