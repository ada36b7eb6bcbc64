# A follower or an idle partition reported an outdated end of the log

A known issue: for up to 1 s after it left the ISR, a follower told a rack-aware consumer that it had read everything. A replaced leader could do the same for an
idle partition, in a sessionless response with records of other partitions.

**Cause.** `ResultVerifier` confirmed neither result.

**Fix.** It confirms every partition of a full response. In a response without records, a follower reports the end only under a lease from after the request, and only if
it holds no uncommitted record. Otherwise the high watermark is -1.

**Still open.** A follower's response with records is not confirmed, so its high watermark can be outdated and its records can have just expired. Waiting for the next lease
would delay each record by up to 200 ms. `FetchTest.followerReportsNoUnconfirmedLogEndWithItsRecords` is expected to fail.

**Tests.** `FetchTest`: `followerReportsTheLogEndOnlyAfterALeaseForThatRequest` and `sessionlessResponseWithRecordsConfirmsTheLogEndOfAnIdlePartition`.

**Cost.** Not measured. An empty response of a follower can take until its next lease. A sessionless response visits each idle partition and waits for its followers, or for the
next lease if one is silent or the ISR has fewer than k members.
