# A held JoinGroup blocked other requests

**Found by** a tester (a model), with real processes.

**How it showed.** One join with 216,000 tagged fields kept `other_heap` exhausted for a whole rebalance, also after its connection had closed.

**Cause.** A request's reservation lasted until its response, and a join or sync may wait for 30 minutes.

**Fix.** The reservation ends when the coordinator has taken the request; what the group keeps counts toward `group.memory.bytes`. A close completes the request, so a member retains no connection. A connection with over 2 KiB queued behind a held request is closed after 20 s if that pool is exhausted.

**Test.** `HeldGroupRequestTest`.

**Cost.** None measured.
