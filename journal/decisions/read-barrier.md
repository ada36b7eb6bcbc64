# The end of the log without a round trip

## Problem

A Fetch that reaches the high watermark tells its client that nothing else is committed, and a [replaced leader](../bugs/suspected-4-replaced-leader-fetch.md) must
not claim that. So 0.3.0 held every tail Fetch for a round trip to the followers, and five classes polled for the proof. Removing the wait alone saved 28 µs per
message and 1.1 ms at 25,000 messages/s, but restored the bug.

## What can a response with records report without proof?

From the source of librdkafka (`rdkafka_fetcher.c`, `rdkafka.c`) and of the Java client (`FetchCollector`):

| High watermark | Java client | librdkafka |
|---|---|---|
| The leader's own, unconfirmed | Lag 0, which may be false | No EOF, since that needs a fetch offset equal to it. Lag 0, which may be false |
| -1 | Keeps its previous value, so the lag metrics and `currentLag` turn negative | `consumer_lag` and the cached watermark become -1 |
| One above the records | Lag 1 until the next response, up to `fetch.max.wait.ms` later | The cached watermark is an offset that does not exist, and a seek to it is out of range |
| Confirmed only for the request that set the position | Right for a new consumer | The same |

The first three are wrong on every tail Fetch, and the last weakens the promise for a client that fetches synchronously. None was built.

## Decision: make the proof older

A successor delays its first commit by 34 ms from the moment at which its marker could commit. No earlier leader is confirmed after that moment, so a
confirmation at time t covers every commit up to t + 30 ms (`HighWatermarkLease`, `spec/lease.pml`). The responses that commit a record are then its proof, and the
response has the true high watermark. If they are older, or on a follower, the Fetch waits as before.

- The wait starts at the marker's quorum, not at the election. The rule then needs no argument about which members a quorum election or a handover involves.
- A planned move does not wait: the previous leader subscribes, which shows that it has resigned. The model's `NO_PREDECESSOR_COMMIT` shows that this needs a commit in
  the previous epoch, or the leader before that one may still have its lease. So the move of a partition without records in that epoch waits.
- Like the read lease, it relies on monotonic clocks that run during a pause. Offset queries and group coordinators keep the proof from after the request, which needs no clock.

The simulator could not replace a leader during its leases, so it got a firewall that rejects a running broker, and a check at each successor's first commit. A lease of 300 ms fails that check in 2
of 60 seeds. Removing the wait fails none of 90, presumably because simulated failovers take longer than 30 ms; `HighWatermarkLeaseTest` covers that.

**Cost.** A failover takes 34 ms longer. With round trips above 30 ms, a tail Fetch still waits for the difference.

## One barrier

`ReadBarrier` holds a replica's waiters by start time. Follower messages, lease renewals and role changes complete them. Its 20 ms tick is for timeouts, and repeats the request
for a stream that has opened since. Fetch, offset queries, retention, the coordinators and the [describe APIs](../bugs/fenced-broker-describes-old-settings.md) use it.

A Fetch now verifies each result when it reads it. It visits a shard again only for records that were read before a wait, or for an unconfirmed result. Shards are visited in
parallel with equal shares of the byte limit. They take turns if the previous response was limited or a share is below 64 KiB, which keeps the limit exact and fair.

## Measurements

Three brokers of two cores, 300 partitions, three groups, 25,000 keyed messages/s, on a machine that other builds shared. CPU is µs per message over all brokers.

| Change | Result | Runs |
|---|---|---|
| The lease, verification in the read, and parallel visits | 106.0 to 94.8, with a profiler attached to one broker in the second run | One each |
| A leader remembers the time that its followers have confirmed | Verification fell from 1.6% to 0.5% of a broker's samples | One profile each; the second was later in its run |
| A connection's fetches 2, 3 or 4 ms apart | 102.6; 97.0; 100.9 and 95.5, against 97.4 and 98.6. Rejected | Phases of 4 s in one run |
| Small ranges retained until encoding, instead of copied twice | 98.7 and 95.5, against the same. Rejected | The same |
| Encoding without Kafka's classes | Not built. Building, measuring and encoding a response, with its copy, are 2.8% of the samples | One profile |

Three groups now cost 12 µs per message (68.4 against 56.2 without a group, one run each), from 27 plus 28 for the confirmation. That includes the gain of shards that share a thread.
One profile of 8 s puts three groups at 8.1 µs per message in Java and at most 3.9 µs in `writev`, without their reads and wake-ups. Of the former, reading
the partitions takes 3.3, encoding 1.8, applying requests 1.0 and scheduling visits 0.8. Each result still allocates about ten objects.

With a Java consumer at the tail, none of 4,320 readings of `currentLag` was negative or missing. With librdkafka, all 5,638 lag statistics were known, and 3,340 EOF events had the consumer's offset.
