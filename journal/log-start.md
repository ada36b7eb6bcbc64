# Deleted records that reappeared

The log start was known to go back [within one round trip](fleet-latency.md#a-log-start-that-went-back) of retention. DeleteRecords waits for
the disks of all ISR members, so it was assumed to be safe. But the log start is no part of a position, and every rule that makes a
replica eligible compared positions only. Three tests failed:

| Case | Change |
|---|---|
| A replica is down during the deletion, and later ties in a recovery election. On real processes, the start went from 60 back to 0 | Answers carry the log start, which breaks the tie |
| A caught-up follower outside the ISR misses the deletion and is admitted | Admission needs a durable log start |
| A single ISR member acknowledges the deletion, from one disk | It needs k members |

Alternatives:

- **A new leader adopts its followers' highest log start.** It serves reads before they subscribe, and one follower's wrong clock
  would delete the records on all replicas.
- **The controller stores the log start.** Exact, but each trim of the offsets topic would need the controllers and a new record type.
- **Admission compares with the current log start.** Retention moves it every second, so a slow disk might never qualify.

The simulator now checks each leader's log start against the acknowledged deletions. It fails within 300 seeds if DeleteRecords
does not wait, but reaches neither of the first two cases in 1,000.

Retention remains asynchronous. What returns there had expired, and expires again.
