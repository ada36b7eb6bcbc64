# Deleted topics and revocations under an isolated ISR

## Problem

An ISR that reaches no controller keeps serving, since it cannot tell that from an outage of the controllers. 0.3.0 made
DeleteTopics time out in that case, but three other responses still told a client that the change was in effect:

- Metadata, DescribeConfigs and a repeated DeleteTopics said that the topic was unknown, while the ISR acknowledged writes to it.
- DeleteAcls, a denying CreateAcls and a change of credentials succeeded once the isolated brokers were fenced. They kept
  serving the revoked principal.

## Can the ISR be stopped instead?

| Option | Result |
|---|---|
| Stop serving after a time without a controller | Every partition stops in an outage of the controllers. Rejected: leaders must outlive the controllers |
| Let clients relay the deletion | Produce carries no metadata version, and a client of the isolated side never sees the other side |
| Stop if any peer outside the ISR is unreachable too | A rack loss that includes the controllers' majority has the same input, and must not stop the other racks |

The two histories give the ISR identical input (`ControllerOutageTest.isolatedIsrKeepsServing`), so the limit stands. What the
cluster *reports* can be exact, though.

## Decision

One `ServingBarrier` decides when no broker can serve given partitions below a metadata version.

- A tombstone keeps the topic's ID and partition count. Brokers list it without leaders, and a repeated deletion waits on the same
  barrier. Its leader epoch is -1, so that clients accept the update and drop their cached leader.
- A revocation waits for the barrier over all ISRs. The first design started it at the revocation's version, as for a
  deletion. That is wrong: a follower that applies a deletion stops confirming its leader, but one that applies a
  revocation does not. It stops at the leader's fencing, up to a session timeout later. The barrier therefore starts once every broker without
  the revocation is fenced.
- A request that changes nothing waits too. Otherwise the retry of a timed-out revocation would succeed.

Produce and Fetch still return `UNKNOWN_TOPIC_OR_PARTITION` for such a topic. There it means "not on this broker" and is retriable.

## Forced elections

The barrier read the ISRs from the partitions, and a forced election overwrites an ISR that may still serve. A revocation and a topic's deletion then both succeeded.
The election now writes a `ReplacedIsr`, which both wait for, and which the same barrier removes. An accepted loss of metadata clears every ISR, and a lost decision
may have left any broker alone in one, so it writes one record per broker.

The record names no topic, which bounds the count by the distinct ISRs. A deletion waits for all of them if its topic ever had a forced election. If the replaced
brokers are gone for good, those requests are stored and time out until one of them is unregistered.

## Costs

While any registered broker is down, a revocation takes 1.5 s longer. While a whole ISR is down, it is stored and times out.
A grant never waits. With `allow.everyone.if.no.acl.found`, a resource's first allowing ACL also removes others' access; the
controller does not know that broker setting, and does not wait for it.

## Positions in a deleted topic

0.3.0 recognized a commit with a deleted topic's leader epoch only from Java and librdkafka members, for fear of programs that commit a
constant or copied epoch. Such a program now rereads the recreated topic from its start, where the other clients used to skip
records. Repeating records is the outcome that at-least-once consumers already handle, so the exception is gone. A commit
without an epoch is byte for byte a deliberate seek, and is stored.
