# Replica placement

## Problem

With replicas spread over the whole fleet, each broker replicates with all others in small messages, and one slow broker
touches all of them. Placement should keep about 6 peers per broker, separate racks, and balance both one large topic and
thousands of one-partition topics.

## Design

Disjoint groups of three give the fewest peers, but two brokers then take a failed broker's whole load, and the fleet must
be a multiple of three. Instead, the brokers form a ring that interleaves the racks, and a partition's replicas are all
within three eligible neighbours of each other, since any of them may lead. Within that constraint the choice is greedy.

## What the first score got wrong

It chose the follower with the fewest replicas of the topic, and used the cluster's counts only to break ties.
`ReplicaPlacerTest` showed two defects:

| Case | First score | Now |
|---|---|---|
| 60 brokers, 5 racks, 100 topics of 60 partitions: replicas per broker | 205 to 357 | 298 to 303 |
| 200 brokers, 4 racks, 10 topics of 600: replicas per broker | 80 to 100 | 88 to 93 |
| 60 brokers, 3 racks, 6,000 partitions: successors of one broker's 100 leaderships | 3 brokers, 1 to 50 each | 6 brokers, 16 or 17 each |

Every topic made the same small error at the same place in the ring, so the errors added up; and the sweep around the ring
kept choosing the same neighbours. Two terms were added together and not measured apart. One is the broker's deviation
from the cluster's mean, limited to 3 replicas so that a new, empty broker does not attract a whole topic. The other is the
number of the topic's partitions that the leader already shares with that follower.

Adding a broker shifts the ring near it, so its neighbours have more than 6 peers until old partitions are reassigned.

## Equal partition indexes on one leader

The first run on 60 brokers had 30 topics of 200 partitions with the same Zipf keys, so partition 0 of each topic had 8% of
its traffic. Leaders were chosen in ring order, continuing from the previous topic, and 200 modulo 60 is 20: three brokers led
all 30 busiest partitions. At 300,000 messages/s p50 was 79 ms and p99 4,751 ms, all of it on those partitions. Leader and
replica *counts* were exact, so no test had noticed.

| Option | Most partitions of one index on one leader, 30 topics |
|---|---|
| Continue around the ring | 10 |
| Rotate each topic by a multiple of the golden ratio (computed, not built) | 3 |
| Rotate so that partition 0 goes to the broker with the fewest | 1 at index 0; 7 to 9 at others in two of four test cases, since ties reorder the leaders |
| The same start, then strictly around the ring | 1, except in a topic's last, partial round |

The last is the product's. Only the order of a topic's partitions changes, so the counts stay balanced.

## Width

Four widths ran once each on 60 brokers of 2 cores, at 300,000 keyed messages/s. One broker was killed, and returned 18 s later with an empty
disk to fetch about 1.2 GB. The p99 with a broker down is that of the partitions not on it.

| Width | Packets sent per second by the median, busiest broker | p50, p99 | p99, broker down | Most MB/s sent by one broker: healthy, broker down | Replicas not rebuilt after 20 s, 40 s |
|---|---|---|---|---|---|
| 4 | 5,310, 6,656 | 42, 103 | 112 | 19.7, 19.8 | 145, 28 |
| 6 (default) | 5,701, 7,026 | 46, 131 | 133 | 18.9, 19.6 | 112, 11 |
| 12 | 6,598, 9,452 | 58, 216 | 206 | 19.4, 19.3 | 84, 12 |
| All 40 in other racks | 8,266, 12,108 | 108, 326 | 303 | 26.4, 26.4 | 32, 0 |

- All-to-all placement sent 45% more packets than width 6 and had 2.5 times its p99. Width 12 lay between them. It also balanced
  the traffic worse: its busiest broker sent 26 MB/s against 19. We did not look into that.
- Wider placement rebuilds faster at first, because more leaders send at once, but the follower's own pacing soon limits it.
- With one broker down, no width showed a higher peak load or p99. At 300,000 messages/s the neighbours have room for it.
- Width 4 had the lowest p99, 103 ms against 131. Healthy periods at width 6 ranged from 105 to 190 ms across runs, so one run
  does not establish that gain, and it left the most replicas to rebuild.

The default stays 6. A failed broker's leaderships then add a sixth to each neighbour's instead of a quarter, and that was
measured at 1.5 M messages/s only for width 6. Width 4 is worth trying where packets cost as much as here.
