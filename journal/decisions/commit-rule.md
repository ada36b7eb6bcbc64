# Commit rule

## Problem

A record must be on two disks before it is acknowledged, and one stalled disk must not delay it. Kafka 4.4 meets neither:
it does not sync, and a 2 s stall of one disk gave a p99 of 2 s on all partitions, because the append holds the
partition's lock and a stalled follower stays in the ISR for 30 s.

## Options

| Option | One stalled disk | Election | Verdict |
|---|---|---|---|
| Wait until every ISR member has synced | Blocks until an ISR change, at least a detection timeout plus a controller commit | Any ISR member | A 100 ms stall can never be hidden |
| Majority commit (Raft per partition) | Hidden, except that most implementations wait for the leader's own disk | Must compare logs on every failover | Needs an election round per partition, and gives up the ISR that clients and tools expect |
| Do not sync | Hidden only until the page cache throttles | Any ISR member | Loses acknowledged records on power loss |
| Two positions per replica: every ISR member has *received*, k have it *durable* | Hidden, the leader's included | Any ISR member that has not restarted; otherwise compare logs | Chosen |

These were compared by reasoning, not by building each: the first and third fail a requirement by construction.

The price of the chosen rule is that a restart forgets received data. So every registration leaves every ISR, and a
partition whose ISR is empty needs a recovery election among n - k + 1 intact replicas.

## Decisions within the rule

**Positions are (epoch, offset) pairs.** The first idea was one counter that also counts epoch markers. That needs a
mapping between positions and offsets in every segment. As a pair, a marker is only an entry of the epoch history, segments
hold plain Kafka batches, and "includes the marker" is one comparison of epochs.

**Empty epochs stay in the history.** Kafka drops an epoch without records. Here that loses data: a follower at (5, 100)
whose leader has dropped epoch 5 truncates to (3, 100), and a replica at (4, 90) then wins a recovery election.

**Only a new partition epoch ends a proposal.** The first design ended the wait for a proposed member on a permanent
refusal. But no refusal is permanent: a copy of the request that timed out earlier can be accepted once the follower is
eligible again. A refused proposal is now replaced by one that only raises the partition epoch. It costs one controller
commit in a rare case and removes the need to track whether an outcome is unknown.

**Admission needs a report from the current partition epoch.** A broker may skip metadata images. A leader that skips
"remove follower" and "add it again" would admit it on a report about a log that has since been deleted.

**An unknown producer first gets a retriable error.** `UNKNOWN_PRODUCER_ID` makes the Java client renumber its
unacknowledged batches, which can duplicate batch 0 when batch 1 merely overtook it. `OUT_OF_ORDER_SEQUENCE_NUMBER` is safe
there, but fatal in librdkafka for a producer that expired. Tracking the highest expired producer ID would tell the cases
apart, except after a topic is recreated. Refusing once retriably tells all three apart, since clients retry from their oldest
batch. The retry first got `UNKNOWN_PRODUCER_ID`, which proved fatal in librdkafka, and is now accepted: see
[library-assumptions.md](library-assumptions.md).

**Corrupt segment data is repaired in place.** Marking the replica damaged and fetching it again would discard up to
terabytes for one bad sector, and leave one copy if two replicas each had one. Batches at the same epoch and offset are
identical on all replicas, so any peer can supply the range.
