# A bulk load that delayed the probes demoted each leader in turn

**Found by** the developer (a model) of an [earlier fix](large-batch-stalls-partitions-and-rotates-leaders.md).

**Cause.** `LoadDelay` recognized only a delay that the probes do not show. On a saturated link they queue behind the replicated data.

**Fix.** It also accepts a probe delay that has left the demoted broker and followed its partitions, for 120 s.

| librdkafka, unpaced for 80 s, and three brokers that each send 40 Mbit/s | Demotions |
|---|---|
| Before (1 run) | 9 |
| Failed attempt: exempt only the current leader (2 runs). The former one's delay outlasted the return of the leadership | 6 and 5 |
| After (2 runs) | 2 and 2, within 5 s |

**Tests.** `ImpairmentTest.linkDelayThatMovesWithTheLeadershipDemotesAtMostOneBroker` and the two after it.

**Cost.** If a real fault ends and a similar one starts on a successor within 10 s of the demotion, that successor is demoted only 10 s after it has returned the
leadership, or after 120 s. A relapse of the first broker can then wait as long.

**Still open.** The [first demotion](saturated-brokers-demoted-in-turn.md) remains, and by reading recurs after 120 s. The second one in the real runs was not traced.
The first may have been for replication alone, or for a delay that was still rising.

**Later.** [One demotion rule](../decisions/demotion.md) has replaced the demotion rules and tests of this entry.
