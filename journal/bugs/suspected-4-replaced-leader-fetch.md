# A replaced leader ended `kcat -e` early and reset valid positions

A tester (a model) reset a leader's connections to the other nodes. During its lease, `kcat -e` read 10 of 15 acknowledged records and exited with 0,
and a Fetch of an acknowledged offset got `OFFSET_OUT_OF_RANGE`.

**Cause.** Fetch reported the high watermark under the lease, which does not delay an election. `OutOfRangeChecks` kept an arrival time per offset,
so one client's confirmation served another client's later request.

**Fix.** `ResultVerifier` ends every Fetch. A result that reaches a leader's high watermark waits until the followers have answered, or a lease has started,
after that request's arrival. After 1 s it goes out with high watermark -1. `OutOfRangeChecks` is gone, and so is the simulator's exemption for a replaced leader.
The expired records that the same case found ended with [the fix of stale retention](history-2-stale-retention.md).

**Tests.** `FetchTest.reportsTheLogEndOnlyAfterAConfirmationForThatRequest`, and `ConsumerPartition.checkHighWatermark` in the simulator.

**Left.** The high watermark stays a lower bound in three places: above the returned records, from a follower, and for an idle partition in a sessionless
response that has records of others. The last repeats a value that was confirmed on that connection. Confirming it again would make every record wait
for the followers of all idle partitions. A [later fix](follower-reports-outdated-log-end.md) accepts that cost.

**Failed attempt.** A waiting verification first kept its buffers until its timer ran, and the simulator reported a leak at shutdown. Closing the session now ends it.

**Cost.** One more visit to each shard that a Fetch has read. A Fetch that reaches the end without having waited takes a round trip to the followers.
While a follower is silent or the ISR has fewer than k members, it waits for the next lease instead, about 300 ms by design.
With three brokers on three shared cores and one client, the median of such a Fetch rose from 0.16 ms to 1.04 ms, and its p99 from 0.45 ms to 5.3 ms
(one run of 3,000 each). It was 6.05 ms until followers answered a message without entries at once.
