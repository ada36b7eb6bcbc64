# Review of defaults and caveats

The question for each warning, condition and limit in the docs, the settings, the CLI help and the log messages: can the default
lose data, give a wrong result or leak? Then librdkafka 2.14.1 ran against four local brokers with inputs that no test had used.

## Faults

| Fault | Evidence | Fix | Test |
|---|---|---|---|
| A broker on another broker's disk deleted every log not assigned to its own ID | Two pairs of disks swapped, started and swapped back: 0 of 10 acknowledged records, and the partition restarted at offset 0 | The controller refuses a directory ID that another broker has registered | `BrokerStartupTest`, `ChangedNodeIT` |
| An old timestamp deleted records at once | Seconds given for milliseconds: 3 of 3 acknowledged records gone within seconds, with a retention of 3 days | The write time counts | `RetentionClockTest` |
| A future timestamp stopped retention for the partition | One record in microseconds: nothing deleted with `retention.ms=2000` | The same | `RetentionClockTest` |
| One broker's clock could delete a whole log, and followers adopt a leader's log start. It also expired offsets | From the code. The simulator's jumps are at most an hour | `ExpirationClock` | `RetentionClockTest`, `OffsetsTest` |
| The maximum timestamp query was wrong when DeleteRecords had hidden a batch's maximum | 11 wrong answers of 25 | The batch's other records compete with later batches | `OffsetQueryTest` |
| Short-lived producers could fill the heap of all replicas, again after each restart | From the code: a row per producer and partition for a day | Early expiry, then refusal of new producers | `IdempotenceTest` |
| A directory that returned to `log.dirs` kept its old copies, without retention | From the code; 6 of 1,000 simulations now delete one | Deleted once the other copy is in sync and undamaged | `ChangedNodeIT` |
| Records and SCRAM keys were readable by all users of the host | The inherited umask | The launcher removes those permissions | `NodeLifecycleIT` |
| The damage alert fired on harmless events | 4 missing segments and 999 index slots after a power loss of 60 brokers, with no repair | Both are only diagnostic events. A file that the log still needs counts as `segment_corruption` or `segment_missing_at_start` | `SegmentDamageTest` |

After the fixes, the same client run kept the old records, deleted the future one and answered all 25 maximum queries. Without
the jump correction, five test cases fail.

### Options

- **Refusing implausible timestamps**, as Kafka does for the future, turns a device's wrong clock into lost telemetry.
- **Write time only** is simpler, but a replaced disk would keep everything for a second retention time: a third more space on a
  broker that leads a third of its partitions. So plausible timestamps still count. The cost: a record with an old timestamp
  expires with its segment, which is early if the segment's other records are about to expire.
- **A clock that limits its rate** never recovers from a boot in 1970. Ignoring a jump for one retention time does, and by then
  all older data has expired anyway. At start-up the newest segment's write time is the reference, which delays deletion after
  real downtime too. Not covered: a second restart with the clock still ahead, and offsets after a restart. Both need a peer's time.
- **A node ID in the identity file** would change the format. The controller already knows every directory ID.
- **Evicting the oldest producer at the limit** has no lower bound on its age, so it could duplicate a retry. 15 minutes is three
  times librdkafka's delivery timeout; below that, refusing is the safe side. The limit is computed, not measured at that size.

## No fault found

| Input | Result |
|---|---|
| Null and empty keys, values and headers, repeated and 70 KB headers, in five codecs | 135 of 135 identical |
| Values around `max.message.bytes` | The last byte is accepted and read, the next refused |
| `acks=0` | 50,000 records, complete and in order |
| Lookups among unordered timestamps up to 2^61, after 25 DeleteRecords calls | 300 of 300 correct |
| Fetch below the log start; DeleteRecords beyond the end, backwards and to the end | As in Kafka |
| `retention.ms=0`, `LogAppendTime`, a group's offsets after topic recreation | Correct |
| New `num.shards`, rack and `log.dirs` order after a kill | `ChangedNodeIT` |
| Two nodes on one directory | The lock refuses the second; already tested |
| Fetch sessions, quota buckets, metric series, refused sequences | Bounded, by reading the code |

## Left as it is

| Caveat | Reason |
|---|---|
| Groups cannot commit or fetch offsets while all disks are full | A retriable error, and no wrong answer. A fetch under the read lease would make "never older than acknowledged" depend on clock rates |
| A placeholder lacks producer sequences | It needs damage to every copy of a range. [Fixed later](scrub-and-repair.md#producer-sequences-in-placeholders) |
| An old disk within its last heartbeat, or an old controller disk, while a peer is down | The design accepts the timed recovery election and the witnesses |
| Corruption stays latent for a scrub pass | A loss needs the same range damaged on the other disks |
| Plaintext listeners, and metrics without authentication | They bind to loopback or stay closed by default |
| `log dump` prints records; a forced election loses them | Explicit commands, and the latter asks first |
| Duplicates and late reordering without idempotence; kafkajs dropping records | Client behaviour, the same on Kafka |
| A slow partition keeps data for up to `segment.ms` plus `retention.ms` | Bounded by one segment, as in Kafka |

## Changed checks, read by someone who did not write them

| Check | Verdict |
|---|---|
| Damage tests that repair the log's own ranges | Weaker: their loops no longer proved that the listener hears of each range. They assert that again |
| `FollowerFuzzTest` | Stricter: real corruption replaces a simulated notification |
| The 200 ms wait in `ScrubTest` | It hid no loss, but left an immediate power loss untested. A second case has no wait, and must be undamaged after one pass with no repair |
| `NettyTransportTest`'s handshake reply | Weaker: it skipped the four checksum bytes. It compares the whole frame again |
| The simulator's scrub checks, and `CrashModelTest` | Stricter: only added conditions, and bit rot in more configurations |

## Configuration files as people save them

The three files in `deploy/`, a key store and a trust store were rewritten in 96 ways, such as other line ends, letter cases,
quotes and scripts. None was misread. One rejection did not name its cause: an empty store gave `Tag number over 30 is not supported`.
