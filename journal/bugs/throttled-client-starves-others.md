# A throttled client stopped the large requests of all other clients

A tester (a model) let 300 producers of one client ID exceed its quota with records of 900 KB. Another client's record of 100 KB took 17 s, and 0.14 s on 0.4.0.

**Cause.** A connection's first Produce request was read completely, and then kept its part of a [reserve](../decisions/connection-memory.md) while it waited for the quota. The reserve's queue advanced at that quota's rate.

**Fix.** When a reserve grants a frame, the quota is applied from the frame's first bytes. A request that must wait returns the reservation and stays in its socket, and the wait is no timeout.
A tiny request that waits in a mute no longer keeps the reservation of its predecessor.

**Test.** `ConnectionMemoryTest.requestsThatWaitForAQuotaDoNotDelayOtherClients`. In the tester's case, the highest latency is 0.25 s.

**Cost.** Requests that a reserve admits together pass the quota before the first of them is charged, and later requests repay that.
A request whose header and transactional ID exceed 1 KiB may still wait for its quota in a reserve.
