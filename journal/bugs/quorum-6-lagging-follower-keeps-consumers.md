# A follower that started to lag kept its consumers

A tester (a model) found it on real processes. Behind a link of 2 Mbit/s, a consumer stayed on the demoted follower with a latency of 500 ms, while a new one had 15 ms.

**Cause.** Only the leader checked health and lag, and only when it redirected the consumer.

**Fix.** A follower serves no reads while the metadata shows its broker as demoted or stopping, or its directory as degraded, and a change of brokers wakes its fetches.
It also times its requests for the high watermark, whose responses follow the leader's data. After three round trips of 200 ms, each within 5 s of the last, it serves no reads for 5 s.
The leader's limit of 50 ms would move consumers after any few pauses of either process.

**Tests.** `ReaderRedirectTest.demotedFollowerServesNoReads` and `followerServesNoReadsWhileItsLeadersMessagesAreLate`.

**Cost.** Those consumers read across racks meanwhile.
