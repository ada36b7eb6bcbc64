# Tail join

## Problem

A wiped or newly assigned replica entered the ISR only after copying its whole history: 1 to 5 days at 19 TB. Meanwhile a 2 s
stall of either remaining disk gave a p99 of 2,000 ms, and one more crash stopped writes.

## Options

| Option | Result |
|---|---|
| Reset the follower's log to the tail, as for a follower behind the log start | Rejected by the models: `no-kept-ranges` leaves one copy of a record, and `no-separate-start` makes peers delete their history |
| Skip to the log end, which saves sending the uncommitted suffix | Rejected: `no-join-at-high-watermark` fails after 149 states |
| Skip to the high watermark, keep the data, backfill from any peer | Chosen |

## Decisions

**A flag in the report, not a contiguous offset.** The design had a third offset in each report, compared with the high watermark.
Reading the code showed two holes. A new leader's high watermark can be below an absent range until its marker commits, so the
comparison passes for an incomplete replica. And between a skip and its sync, the contiguous offset equals the durable one. A report now
says whether the replica has any absent range. That takes another entry type and no byte, and a complete replica sends version 1's entry.

**A size and a timeout.** A size limit alone does not bound the time to admission: 300 partitions just below 4 MiB are 1.2 GB through
the background budget. A limit of 0 would give every restart a segment, a snapshot and two metadata changes per partition. The 1 s
timeout bounds the time whatever the partition count. Both values are reasoned, not tuned.

**A separate fetch for readers.** The first version moved the reader's segment to the front of the backfill queue. A consumer then waits
for up to two running fetches and its own, of 1 GiB each, and under an operator's throttle without end. Readers now have their own queue,
start at their own offset, and are charged as a replay.

**Throttles are charged after the transfer.** Paying for the previous response before the next request leaves the last response of each
fetch unpaid, and so all data of partitions below 1 MiB.

**Progress comes from the brokers.** Heartbeats would send per-replica sizes to every controller several times a second, for a command
that runs rarely. `cluster status` opens one connection per broker instead. The rate is the decrease of the remaining bytes, so it includes
what retention removes, which also shortens the time left.

## Model checking

Four brokers with tail join, a substitute and two leader epochs did not fit 14 GB: 84 million states without an error. Two exhaustive searches
replace it: the same without skips (30 million states), and two slots on three brokers with skips and a disk loss (10 million).

The first run of `backfill.pml` failed through an error in the model: Promela re-evaluates an inline's argument at each use.

## First runs

One run each on a shared machine with a load average of 50 to 70 on 32 cores, so the times are only indicative. Three brokers had
350 replicas each, and one was killed, wiped and started. Times count from its launch.

| Live messages/s | Backfilled | Serving | All replicas in the ISR | Complete |
|---|---|---|---|---|
| 0 | 1.46 GB | 3.2 s | 5.7 s | 11.7 s |
| 3,000 | 0.65 GB | 3.8 s | 7.7 s | 14.1 s |

Both miss the goal of 5 s from the launch. Letting every empty log skip at once should save the 1 s timeout of the small partitions.
That was tried but not measured or kept: six tests of lost ranges and partial rebuilds assume that a wiped replica catches up in order.

## Open

A follower that cannot keep up with the append rate used to stay outside the ISR. It now skips, is admitted, and is removed again, at most
every 16 s, until the controller demotes its broker as slow.

## A backfill that stalled for 15 s

That is the timeout of a backfill request, which is long because a busy peer's budget may delay its answer. A peer that fell silent therefore held the fetch,
although the metadata showed it as fenced after 1.5 s. A change of the brokers now ends such a request, and impaired peers are asked last.

An absent range is still not declared lost while a peer is down. That peer may hold the last copy, and a loss tells consumers to skip the records.
If its disk is gone, starting it with an empty one gives the answer.
