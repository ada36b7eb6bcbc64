# New connections bypassed quotas

**Found by** a tester (a model), with real processes.

**How it showed.** One kcat process after the other read 73 to 106 times the quota.

**Cause.** The bucket was consulted only after a request was served, and the resulting mute ended with its connection.

**Fix.** A connection's first Produce waits, and its first Fetch gets no records, until the deficit at its arrival is repaid. A closed connection stays muted: its `acks=0` requests wait, and other unread Produce requests are discarded. Admitting closed connections after one wait gave 2.8 times the quota over 20 s, so they wait for a balance of zero. For open connections that was rejected, because the same connection can lose that race every time.

**Test.** `QuotaTest`: `newConsumerConnectionsShareTheRate`, `newProducerConnectionWaitsForTheDeficit`, `closingAConnectionDoesNotEndItsMute`.

**Cost.** It caused [two regressions](quota-delays-and-drops-produce-requests.md).
