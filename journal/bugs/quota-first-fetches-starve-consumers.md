# Short-lived consumers starved the connected consumers of their quota

**Found by** a tester (a model), with real processes.

**How it showed.** Three loops of `kcat -c 10` shared a quota with eight connected consumers. The throttle time rose from 7 s to 44 s in two minutes.

**Cause.** [First fetches](quota-starves-reconnecting-consumer.md) could take the whole rate during a deficit, so nothing repaid it.

**Fix.** Their bucket refills at half of the rate. A response that bypassed no deficit does not lower its negative balance, which could otherwise fall without bound. The tester's throttle time now stayed at 12.3 s or less.

**Tests.** `QuotaTest.deficitIsRepaidWhileNewConsumersConnect`. `reconnectingConsumersShareTheRateDuringTheDeficitOfOthers` required the whole rate, which was the bug. After the first burst it now requires half, with the same relative tolerance.

**Cost.** During a deficit, all consumers that reconnect for each Fetch share half of the rate. A single one still got 4,800 records in 60 s.
