# OffsetFetch served an uncommitted log start

**Found by** a tester (a model). For Java consumers, it is a regression of an [earlier fix](java-client-fetches-deleted-topic-position.md).

**How it showed.** A group had a position in a deleted topic, and DeleteRecords(50) timed out on the successor. A member resumed at 50, an election undid the deletion, and the member read 50 of 100 records.

**Cause.** The leader returned its uncommitted log start, because the committed one is out of range once the deletion commits.

**Fix.** Neither is safe, so the fetch fails retriably until they are equal. On real processes, the member reads all 100 records.

**Cost.** The consumer's [other partitions wait](offset-fetch-stalls-healthy-partitions.md) during such a deletion, and until a new leader with a log start above 0 commits its marker.

**Test.** `MembershipApisTest.fetchOfAPositionInADeletedTopicFailsRetriablyUntilTheLogStartCommits` fails without the fix.
