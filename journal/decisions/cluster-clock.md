# Time for deletions

Two faults were reproduced on real processes. A broker whose clock was 4 days ahead wrote a segment and restarted; it then trusted its own
stamp, deleted records that were 40 s old, and its followers adopted the log start. And a batch with old timestamps that followed a
current one in a segment was deleted after 4.6 s of a 30 s retention time.

`ExpirationClock` guessed from one clock which jumps were wrong. No rule can tell a wrong clock from downtime with one clock.

| Option | Why not |
|---|---|
| The active controller's clock, in the metadata | One clock again |
| A logical time that the controllers advance by their monotonic clocks | Downtime would not count, retention stops without a controller, and the stamps of format version 1 are wall-clock times |
| The leader deletes only what its followers would delete | Says nothing about offsets, and one clock that is behind stops retention |
| A median, used for both stamps and expiry | With a controller down, a broker and a controller on one machine are two of three clocks |
| **Bounds from a quorum** | Chosen |

`ClusterClock` votes among the local clock, the controllers' and the peers'. A write gets a time that a quorum is at or below, and
expires by a time that a quorum is at or above. With three clocks these are the maximum and the minimum, so one right clock suffices.

- A stamp that is too high is safe and can be corrected: a flush writes "unknown", and each retention check lowers stamps to the time of
  the log's last commit. That needs no new file format and no clock call per batch, and it repairs stamps from the future.
- A vote does not help when all clocks step together, as on one machine. So the monotonic clock must agree while the process runs.
- Producer state already expired by the monotonic clock and is stored as an age, so no wall clock affects it.

On real processes, with one broker 4 days ahead over two restarts as leader, all 17 records stayed and the skew metric showed 345,600 s.
The old timestamp was deleted after 32 s.

## Expired records that reappear

Retention remains asynchronous ([earlier reasons](log-start.md)). Hiding a new log start from clients until the whole ISR has it on disk
would close that, but then a stalled disk or a small ISR would fail queries for the earliest offset. What reappears had expired, and
expires again by the same clock, so this was not built.
