# Java 2.8.0 consumers could not start a group

A tester (a model) started three consumers of Java 2.8.0 in a new group. They got no assignment for five minutes.

**Cause.** During the initial rebalance delay, Java clients got `NOT_COORDINATOR`, so that a coordinator which fell silent would not hold their join. That assumed one
client version's behavior. Version 2.8.0 discards its member ID after the error, and each new ID restarted the delay.

**Fix.** The deferral is removed, so a join is held as in Kafka. The default delay is 0, so a new group's first join is not held at all.

**Test.** `MembershipApisTest.holdsTheFirstJoinOfEveryClientDuringTheInitialDelay`, with a delay of 250 ms.

**Cost.** A held join again waits 305 s for a coordinator that falls silent, so the default was chosen by the time from the start of new Java 4.4 consumers to their even assignment.
One broker on three shared cores, seven groups each:

| Delay | One consumer | Three that start together |
|---|---|---|
| **0** | 44 to 70 ms | 76 to 161 ms |
| 250 ms | 287 to 323 ms | 542 to 575 ms |

With 0, a consumer that starts slightly later than the others waits for their next heartbeat, up to 3 s.
