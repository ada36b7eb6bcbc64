# Evicted producer rows on the disk

## Problem

The heap cannot hold a row for every producer that a partition has ever had. Deleting idle rows made the leader guess, with [five symptoms](../bugs/idle-producers-are-guessed-at.md), one of which is a silent loss.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Small rows on the heap, of 24 bytes | Five times the capacity, and then the same guesses |
| Keep the rows only in the checkpoint | No new files, but every checkpoint rewrites all rows |
| One sorted file per log | Evicting one row rewrites all of them |
| A store per directory, with sorted runs and merges | Few files, but it needs filters, merges, and a scan for each snapshot |
| Derive the rows from the segments | Fails for deleted, evicted and absent ranges, which are the cases that matter |
| Immutable pages of up to 512 rows in disjoint ID intervals, one file each | Chosen. A lookup reads one file, an eviction rewrites one, and a snapshot piece is one |

## Rules

- Only committed rows are evicted. An eviction is no WAL entry: the previous checkpoint and the WAL still produce the same rows.
- An append never reads a page. A follower or a replay starts a new row for a returning producer, which takes precedence and absorbs the evicted one later.
- A truncation below the committed offset lowers a page's end offset instead of rewriting it.
- Files are deleted by comparing them with a finished checkpoint, so no path that drops a page has to release it.
- A snapshot waits for the leader's disk. Sending the interval after a timeout would have made correctness depend on that timer.
- Rows outlive their batches, up to a share of the volume. Dropping them with their batches would bring back three of the symptoms after each retention period.

## Wrong guesses

| Guess | What showed it wrong |
|---|---|
| Only checkpoints refer to files, so a checkpoint can sync them | A WAL bypass journals a local snapshot. Files are now synced before anything refers to them |
| Any read error can count as a lost page | Seed 73 of `PRODUCER_EXPIRY` forgot producers after one intermittent error. Pages now use the segments' rule, which fails the directory unless one block is bad |
| A returning producer can wait for a stalled disk | With short expirations in `SLOW_DISK`, seeds 2028 and 2185 made no progress for 5 s, because such a leader keeps its partitions. A degraded leader now asks an ISR member, which answers only if its own state is exact |
| The search of the log can be deleted | It is the only protection for the IDs that 0.4.0 has expired, during an upgrade too, and for a lost page. It no longer runs for an evicted producer |

## Measurements

One run: three brokers with heaps of 256 MiB on four shared cores, 10 partitions, an expiration of 3 s, and 100,000 producers that wrote as fast as one connection could.

| Figure | Result |
|---|---|
| Rows accepted in 12 s | 617,944. The other 382,056 were refused retriably at the topic's limit of rows |
| Live heap afterwards | 16 MiB |
| Files per broker, with replaced ones | 2,300, of 40 MiB |
| A wiped follower, until the cluster was healthy | 3.3 s |
| 4,000 retries of deleted batches on that follower, after its restart and election | All got their original offsets; p50 0.7 ms, p99 3.6 ms |
| 12,000 attempts of new producers' second batches | All refused |

## Corrupt pages in the simulator

Seed 8 of `PRODUCER_EXPIRY` corrupted a page. The replica dropped it, as designed, and `ProducerStateChecker` reported P3. The first response was to exclude `.producers` files from bit rot. A review judged that a weakening, because no seed could then test a corrupt page.

The fault is back. `CorruptProducerPages` records each such file, and the checker accepts an unknown producer only if all of this holds:

- Its ID is in the interval of a page of that partition that the simulator has corrupted, and its last committed batch ends within that page.
- The replica is on the corrupted disk, or has installed a snapshot while it followed a broker with such a replica. A new generation or a new absent range counts as a snapshot, and a disk stays eligible after a wipe.
- `findExpiredEndOffset` covers that batch, so the replica knows what it has forgotten.

The checks of duplicates, order and sequence errors have no exemption.

| Seeds 1 to 60 of `PRODUCER_EXPIRY` | Corruptions of pages | Pages lost | Exemptions | Failed seeds |
|---|---|---|---|---|
| As committed | 2 | 1 | 0 | 0 |
| A temporary build that corrupts a page with every fault | 1,185 | 174 | 100 | 0 |

Two mutations of the temporary build ran for 150 s each, and did not finish the 60 seeds. If `forgetPage` records no bounds, at least 11 seeds fail. If the exemption does not follow snapshots, seed 9 fails.
The committed fault mix rarely reaches the exemption, so CI's seeds do not cover it.

## Not built

Pages are not scrubbed, and a lost one is not fetched from a peer. `DescribeProducers` omits evicted producers.
