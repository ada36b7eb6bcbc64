# The stress suite at every limit

## Problem

Every release had a load that ended a broker. The suite had no load for the request reserves, producers, transactions or security metadata, restarted nothing under load, and did not watch resident memory.

## Design

It has 18 more loads, `--pairs`, `--restart` and `--enforce-memory`. Without root, a broker gets the JVM's limits for its size, and the suite samples its anonymous resident memory every 100 ms.
All 595 pairs would take about 9 hours, so most runs applied several loads at once.

## Runs

Each row is one run at the full scale, with `--restart --enforce-memory`. The 1 GiB runs shared 10 pinned cores of a shared 32-core machine with two other clusters. No node exited, and no write failed.

| Memory | Loads | Slowest record | Peak of a broker |
|---|---|---|---|
| 1 GiB | `produce-burst+stalled-frames+throttled`, before both fixes below | 24.1 s | 1,003 MiB |
| 1 GiB | `produce-burst+stalled-frames` | 14.5 s | 469 MiB |
| 1 GiB | `slow-frames+every-api` | 0.3 s | 554 MiB |
| 1 GiB | `max-topics+fetch-sessions` | 0.9 s | 598 MiB |
| 1 GiB | `group-state+max-acls+aborts`, before both fixes | 2.3 s | 595 MiB |
| 1 GiB | `max-connections+rejections+admin-requests`, before both fixes | 20.4 s | 578 MiB |
| 1 GiB | `producer-ids+transactions+group-state+max-topics+max-connections` | 17.4 s | 662 MiB |
| 1 GiB | `disk-stall+produce-burst` | 6.1 s | 494 MiB |
| 1 GiB | `max-batches+unread-fetches` | 1.5 s | 544 MiB |
| 1 GiB | `max-requests+slow-frames` | 0.8 s | 557 MiB |
| 8 GiB | `produce-burst+stalled-frames+max-requests+max-batches+unread-fetches` | 0.3 s | 3,500 MiB |
| 8 GiB | `producer-ids+transactions+aborts+group-state+max-topics+max-acls+rejections+max-connections` | 15.3 s | 3,333 MiB |

The rows with `max-connections` probably show the pacing of new connections: after a restart, the checked client reconnects behind thousands of others. That was not traced.
The first six pairs of `--pairs 12 --seed 1` also passed with 1 GiB and restarts, without a cgroup. No other pairs were run, and most loads were not run alone.
The seeded part in `StressIT` took 31 s on two cores.
The 8 GiB runs lasted 36 s, so they need not have reached the limits of groups, transactions and metadata.

## Findings

| Finding | State |
|---|---|
| [Closed connections bypassed the request pools](../bugs/closed-connections-exhaust-direct-memory.md) | Fixed |
| [Slow clients held the reserves](../bugs/slow-frames-block-other-requests.md) | Fixed for requests that are complete in their socket, and for connections that have completed one. Another request above 64 KiB still waits behind slow and stalled ones |
| The limits within the heap add up to over twice the heap | Open: `MemoryPlanTest.heapLimitsFitTheHeapTogether`. Eight heap loads at once, on saturated cores, left 208 of 256 MiB live. The broker survived 11 full collections, and the slowest record took 69 s |
| Bursts of several times `storage.memory.bytes`, every 10 s, keep a healthy directory degraded | By its documented rule. The checked client continued, but that broker's replicas stayed out of sync, so the rolling restart did not |

Dividing each heap limit by three would make them fit, but existing clusters would exceed their limits of replicas and metadata. One shared counter across the modules is the likely fix.

## Faults of the suite itself

- Its first wait between restarts described all topics, which `max-topics+fetch-sessions+client-ids` delayed for over 60 s. It now describes the checked client's two topics.
- `disk-stall` first stalled and wrote repeatedly, so that broker never returned to the ISR.
- Two runs were discarded because the brokers had inherited the generator's `-Xmx2g` through `RUNFLAT_OPTS`.
