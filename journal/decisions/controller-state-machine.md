# Controller state machine

## Problem

The controller must commit 10,000 partition changes a second and move a broker's leaderships within a second at 60,000
partitions. A prototype measured 11 to 20 ms per Ratis commit, so one request per commit gives under 100 requests a second.

## Pipelining

| Option | Verdict |
|---|---|
| Log the requests and validate them when they are applied | Every member must decide identically across versions, and refusals fill the log |
| One commit at a time, with a queue of requests | Batches well, but an election waits for the commit in front of it before it is even computed |
| Decide against a second, uncommitted copy of the state, and hold the responses | Chosen |

These were compared by reasoning. The copy shares the immutable partition objects and is thrown away when the term ends,
so there is no undo log. Two entries may be uncommitted; further records join the next entry. Refusals wait for the commit
too, because they may depend on an uncommitted record.

An entry carries its version and the term that computed it. The version alone is not enough: if an entry of an old term
is appended late, it displaces the new leader's entry of that version, and the new leader's *next* entry then applies to
a state that it was not computed from.

## One policy instead of one handler per event

Fencing, shutdown, disk health, admission and a change of `min.insync.replicas` all end in the same function, which fits
leader, handover and ISR to the replicas' conditions. So the order of events does not matter. For example, a fenced
replica that had to stay in a minimal ISR leaves in the very record that admits another one.

There is no index from broker to partitions. With a full scan of 60,000 partitions, fencing a broker took 33 to 51 ms for
three controllers together, and 60,000 changes took 568 to 822 ms (`ControllerBenchmark`, on a busy machine).

## Streaming metadata: a wrong guess

Creating 60,000 partitions with 200 subscribers took 3.3 s. The first guess was the placement scan over all brokers;
restricting it to a leader's peers changed nothing (3.6 s). The cause was the 5 MB entry, copied into 200 send queues: 1 GB
of buffers. Fragments of 64 KiB gave 0.85 s, but only with a small writability limit, and the real transport allows 4 MiB
per connection. So each subscriber now acknowledges fragments, with four in flight: 0.97 s, and at most 256 KiB of a large
item queued per broker.

## Recovery needs intact answers even when all replicas answer

Electing the highest position as soon as all n have answered is tempting, since waiting brings no more data. But with two
of three volumes unmounted by mistake, it would silently drop acknowledged records, and the volumes would be truncated to
match on their return. So n − k + 1 intact answers are always required. The cost: a partition with one replica stays
offline after a disk replacement until an operator forces the election.

The 10 s wait starts when enough intact answers are present, not when the recovery starts. After a long outage it would
otherwise have elapsed before the first broker returned.

## Codec

One reflective codec over records replaces hand-written encoders. A snapshot of 60,000 partitions is 5.1 MB, and took 83 to
208 ms to encode and 35 to 120 ms to load. That is enough for metadata, so no code is generated. It is not meant for
per-batch paths.
