# A follower or an idle partition reported an outdated end of the log

A known issue: for up to 1 s after it left the ISR, a follower told a rack-aware consumer that it had read everything. A replaced leader could do the same for an
idle partition, in a sessionless response with records of other partitions.

**Cause.** `ResultVerifier` confirmed neither result.

**Fix.** It confirms every partition of a full response. A follower whose result reaches its high watermark asks the leader, which confirms its own leadership and then
answers with its high watermark. The follower's next lease also counts, if it holds no uncommitted record. Otherwise the high watermark is -1.

| Rejected option for a response with records | Reason |
|---|---|
| Wait for the next lease | It delays each record by up to 200 ms |
| Report -1 at once | A consumer at the tail would never learn the high watermark, and so its lag |

**Tests.** `FetchTest`: `followerReportsTheLogEndOnlyAfterALeaseForThatRequest`, `followerReportsNoUnconfirmedLogEndWithItsRecords` and `sessionlessResponseWithRecordsConfirmsTheLogEndOfAnIdlePartition`.
`LeadershipConfirmationTest` covers the leader's answer, and the simulator now checks followers too. On real processes, a follower that was cut off reported the outdated end in 3 of 3 trials before, and in none after.

**Cost.** Two round trips among the brokers. In one run with all nodes on 3 cores, a follower's fetch of the newest records took a median of 3.2 ms instead of 1.2 ms.
With a leader of 0.2.0, it waits for the next lease. A sessionless response visits each idle partition and waits for its followers, or for the
next lease if one is silent or the ISR has fewer than k members.
