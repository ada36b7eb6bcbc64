# A timed-out request in a paused broker's socket overwrote a later change

**Found by** a tester (a model), on real processes.

**How it showed.** A broker was paused for 1.2 s, which causes no fencing. A librdkafka `retention.ms=1000` timed out there and its client stayed connected. Another client set `-1`.
The old request was applied last, and the records were deleted. A DeleteGroups likewise erased a later commit, and a DeleteRecords for offset -1 a later record.

**Cause.** A request's age counted from the socket read, which follows the pause. DeleteRecords took the high watermark only after its wait for a close.

**Fix.** Each request has an `ArrivalInterval`. It starts at its loop's last known poll (`SocketPollTracker`) and ends at the kernel's `tcpi_last_data_recv`, which also bounds both ends for the last request
in the socket. The controller compares a request's earliest arrival with the latest arrival of a conflicting one, so of two requests in unknown order the second fails. That rule exempts
requests of one connection, and the creation of an existing topic. The coordinator uses the same interval. Offset -1 means the log end at the arrival, which `AppendTimes` keeps.

| Pause of 1.2 s, librdkafka with a timeout of 1 s | Acknowledged change lost before | After |
|---|---|---|
| Alteration, the later one through another broker | 4 of 4 | 0 |
| Alteration, both through the paused broker | 3 of 4 | 0 |
| DeleteGroups | 31 of 48 | 0 |
| DeleteRecords | 4 of 4 | 0 |

**Failed attempt.** With the interval alone, 4 of 289 alterations of two concurrent clients got `NOT_CONTROLLER` in eight pauses. [Skipping the older write](timed-out-alteration-waits-in-broker.md) removed those errors.

**Tests.** `DelayedAdminRequestTest` and `OffsetApisTest` (`*Pause*`), whose harnesses now take the read delay from `SocketPollTracker`;
`AdminTest.onlyRequestsThatAreReadFirstAfterAPauseMayHaveArrivedAtItsStart`, `OffsetQueryTest.deletion*` and `InputAgeTest`.

**Cost.** Two timers per shard every 25 ms, a clock read per batch, and a `getsockopt` for a connection's first read and each delayed one. After a pause of over 1 s, a request whose client still waits can fail
if a concurrent one conflicts with it.

**Left.** Delays below 50 ms are ignored. Netty's first poll returns at most 4,096 sockets, so with more ready sockets on one shard a request can still look new. So does one that exceeds the socket's buffer. Neither was tested.
