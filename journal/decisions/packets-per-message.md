# Packets per message

## Problem

[On 60 brokers](where-the-time-goes.md#the-whole-job), a broker sent 25,000 packets per second against a bare relay's 6,800, and a follower's round trip took 14 ms. Each packet costs CPU time in a tunnel there.
[Earlier pacing](fleet-latency.md#fewer-packets-by-pacing) had gained nothing, so this time the packets were counted by kind first.

## Count

Packets sent per second at 25,000 messages/s, on `09547091`. The fleet's are from `ss -ti`, 10 s apart. The last column is the mean of [four brokers on one machine](../../experiments/packet-counts/README.md), with 2 ms of round trip.

| Kind | Two of 60 brokers; 40 producers | One of 12; 8 producers | One machine; 40 producers, 3 peers |
|---|---|---|---|
| Fetch responses | 11,100; 8,700 | 4,500 | 12,000 |
| Produce responses | 3,300; 3,000 | 750 | 2,700 |
| Replication data | 5,600; 3,900 | 6,500 | 2,100 |
| Replication reports | 3,200; 2,900 | 4,600 | 1,300 |
| Pure ACKs: replication | 2,000; 1,600 | 2,800 | 830 |
| Pure ACKs: clients | 740; 770 | 140 | 960 |
| Probes and their responses | 660; 620 | 670 | 80 |
| Total | 26,600; 21,500 | 20,000 | 20,000 |

- **Responses are not split.** Each has one write, and 0.3% of the Fetch responses needed a second segment. High watermarks travel with the data, and separately only to followers that serve reads, or with a tick.
- **Half of the gap is the protocol.** The relay returns its three copies in one packet. A broker answers the producer and three consumers, each of which fetches again at once.
- **Pacing was per shard, and packets are per socket.** The shards of one thread shared a packet, but these brokers ran four threads. So a follower got 1,100 packets per second instead of 250 to 500, and a record still waited for the interval.
  A follower reported each of its 400 commits per second in up to four packets.

One broker on the single machine made these system calls per second: 17,200 `recvfrom`, 17,300 `sendto` and `writev`, 5,500 `epoll` waits, 2,400 wake-ups of other threads, 1,100 `futex` and 440 `pwrite`. That is one per request and response, and little else.

## The round trip

Medians of the median of 60 brokers, in ms.

| Part | ms |
|---|---|
| Round trip, from the leader's shard to the report | 16.4 |
| TCP's own smoothed round trip, on one broker; its minimum is 1.0 | 8 to 12 |
| The follower's wait for its WAL, until it reports | 2.6 |
| Four hand-offs between shards and the socket's shard, by the append stage | About 0.25 each |
| Before it, the leader's send interval | 1.0 |

So most of it is the tunnel's queue, which all of the broker's packets share. The oldest entry of a WAL commit waited 3.9 ms for a write of 0.6: commits were 2 ms apart, and compressing the frame took place outside that interval.

## Variants

Twelve brokers of 8 cores had 40 producers and 120 consumers. [The variants](../../experiments/packet-counts/README.md) alternated every 6 s, four times. Latencies are medians over the load machines' seconds, in ms. The relay had a p50 of 7.3 and a p99 of 72.

| Variant | p50 | p99 | Packets | Commit, mean | JVM cores |
|---|---|---|---|---|---|
| Before | 34, 31, 31, 27 | 105, 59, 81, 53 | 29,300 | 12.8 | 2.20 |
| The socket sends data 2 ms apart, and holds reports for 0.3 ms | 32, 32, 28, 26 | 77, 82, 534, 49 | 24,200 | 12.9 | 2.30 |
| The shards send at multiples of 2 ms, and the socket gathers them | 32, 32, 28, 26 | 74, 58, 68, 57 | 25,300 | 12.8 | 2.30 |
| The socket sends data and reports 4 ms apart | 30, 31, 31, 27 | 69, 57, 184, 58 | 23,800 | 13.8 | 2.31 |
| WAL commits 1 ms apart, with the compression | 30, 28, 28, 26 | 66, 53, 81, 61 | 31,000 | 10.1 | 2.28 |
| That, data 1 ms apart, and reports held | 29, 28, 27, 28 | 58, 53, 53, 54 | 28,000 | 10.2 | 2.38 |
| That, with data and reports 2 ms apart | 29, 27, 27, 28 | 64, 56, 52, 70 | 25,200 | 10.8 | 2.39 |
| Two threads for the four shards | 30, 29, 28, 29 | 83, 65, 56, 73 | 29,500 | 11.3 | 1.83 |
| The second row, and Fetch responses 8 ms apart | 27, 28, 26, 25 | 63, 51, 52, 47 | 21,200 | 10.0 | 2.36 |
| A socket per pair of shards, without pacing | 32, 34, 30, 29 | 68, 72, 68, 62 | 44,900 | 12.9 | 2.20 |

The hosts improved during the run, and the first row always followed the last one's resubscription, so it is somewhat too high.

- **Fewer replication packets alone gain nothing:** the consumers spend what they save. With the fetches paced too, the commit is 2.8 ms shorter although the packets wait.
- **The WAL interval is worth 2.7 ms by itself.**
- A second run had combinations, but its topics were created before all brokers had registered, so the load was uneven. It suggests only that 12 ms or more between fetches loses, as do two threads.

## Decision

| Part | Rule |
|---|---|
| `PacingInterval` | A third of the time by which the median follower's acknowledgments exceed their minimum and 4 ms, up to 2 ms. A distant follower, one slow follower or a slow disk causes none |
| `Connection.sendPaced` | The socket's writes are that far apart, for data and reports, unless 64 KiB are ready. It replaces the shards' `SendInterval` |
| `ConnectionFetcher` | After a small response that reached the log end, the next one is four intervals later. A client that waits for each record's commit is slower than that anyway |
| `WalWriter` | Commits start 1 ms apart at any load |

On twelve brokers with the same clients, this form and its parent commit ran for 40 s each, in the order before, now, now, before. No run had a violation. The brokers' samples were lost, so there are no packet counts.

| Two runs each | Median load machine: p50 | p99 | Worst load machine: p99 |
|---|---|---|---|
| Before | 36, 32 | 270, 270 | 389, 504 |
| Now | 28, 29 | 88, 86 | 159, 483 |

One run of each version on 20 pinned cores of a shared 32-core machine had three periods of 4 s. Its cores were the limit, and not its network.

| Four brokers | p50 | Until acknowledged, p50 | p99 | Packets | CPU µs per message |
|---|---|---|---|---|---|
| Before | 27.6, 28.8, 30.7 | 27.3, 28.5, 29.9 | 85, 91, 80 | 23,200 | 69 |
| Now | 28.7, 28.9, 28.5 | 26.0, 26.0, 26.0 | 85, 83, 81 | 20,200 | 74 |

## Costs

- About 5 µs per message at this rate, for twice the WAL commits and for a replication message per cycle.
- A busy directory makes up to 1,000 synced commits per second instead of 400, as it already did under a light load. A volume of 3,000 IOPS allows 1,400; that was not timed again.
- While packets are paced, a record waits about 2 ms longer for its Fetch.

## Wrong guesses

- **The multiplexer's hand-offs.** On the single machine, where each waits 1.7 ms for a core, sockets per pair of shards shortened the round trip from 15 to 8.6 ms. On the fleet they were the worst variant.
- **Two threads** save a fifth of the CPU time, but had twice the p99 under the uneven load. `LoopBalancer` is unchanged.

## CPU time

The shards of one broker on the single machine used 55 of its 69 µs per message. Their profile has no method of Runflat above 3%, and that one copies the batch.

| Part of the shards' samples | % |
|---|---|
| Kernel: sends 10, `epoll` and context switches 8, receives 4, wake-ups 2 | 24 |
| Decoding and starting client requests | 14 |
| Replication messages received | 13 |
| Fetch: reading and encoding | 11 |
| The leader's append | 7 |
| Histograms and traffic meters | 2 |
| Accounting of the clients' memory, with the allocation of read buffers | About 1 |

So the accounting that was added after 0.4.0 is not a cost worth removing, and **no CPU time was saved**. What remains scales with the 12,000 fetches and 3,300 Produce requests per second, and not with the messages.
