# The ordinary append, and what Produce costs

**Problem.** Every batch got an `IncomingBatch` and passed all rules for retries, through a callback of nine methods. Producing one copy allocated 1.7 KB per message.

**Structure.** `AppendAdmission` appends the next batch of a known idempotent producer directly if nothing waits and memory is free. `DuplicateDetector` and `RetryOrdering` decide
all other batches. A client's batches without a producer ID stay on that path, because an election needs their state to forward them.

## Each change's gain

One broker on one pinned core, 100 partitions, 8,333 keyed messages/s of 1 KB, one copy, no consumer: a third of the usual load. `tools/profile-brokers` sampled 10 s after 25 s, in three
alternating rounds. Other work kept the machine's load average between 50 and 110. *Produce* is the shard's time in decoding, splitting, validating, appending and completing.

| Variant | Produce, µs per message | Whole shard, µs | Heap bytes per message, one sampled run |
|---|---|---|---|
| New interfaces, direct path disabled | 7.5, 7.5, 7.3 | 18.3, 17.1, 17.7 | 1,690 |
| Direct path | 7.3, 6.8, 7.6 | 17.3, 16.2, 17.9 | 1,650 |
| Also the changes below | 6.6, 6.5, 6.5 | 16.6, 15.9, 17.3 | 720 |

The direct path's gain in time is within the noise; it buys the structure. All changes together save about 1 µs of 30 per message.

| Change | Own gain |
|---|---|
| Direct path | `AppendAllocationTest`: 544 to 384 bytes per batch, without escape analysis |
| `RangeChecksum` copies up to 4 KiB instead of creating an NIO view | 128 bytes per checksum, of which a batch has two. Alone, 1,100 bytes take 56 instead of 71 ns |
| `ProduceResponse` encodes itself, one object per batch is callback and result, and shards without batches get no part | `ProduceAllocationTest`: 551 to 258 bytes per batch, with one checksum. Completing fell from 1.2 to 0.9 µs |
| Record rules once per topic | With its checksum, validation fell from 0.85 to 0.66 µs |
| Segment trailers and copies without slices | About a sixth of the allocation in the first profile. No measurable time on the background thread |

## Not done

| Idea | Why not |
|---|---|
| Flush responses at the end of the loop's cycle | Built as a switch that alternated every 3 s under librdkafka: 2.34 responses per flush, against 2.40. The write task already queues behind the completions of its cycle |
| Parse Produce in place | Records already stay in the frame. All decoding takes 1.0 µs per message, with the header, and no method has over 0.04. A second parser would save under 1% of a replicated message's 87 µs. Not built |
| Reuse the remaining objects | The WAL entry, the batch, its pending append and its sequence take about 250 bytes. The collector's threads use 0.3 µs per message in all |

## Where the rest goes

Of the shard's 16.6 µs, polling and reading sockets take 3.7, sending 1.6, and admission with the copy into the log 3.4. The WAL thread adds about 7, and segments 2.5.
A request has about 11 messages, so the system calls per request and per WAL commit dominate.
