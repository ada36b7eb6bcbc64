# The overview page understates a lag, and omits details

**Open.** Found by a tester, which is a model: in a browser,

- a group that had committed one of three partitions had a lag of 4,615 with 14,845 records unread, and after DeleteRecords of 9,900 with 10 left;
- a broker's failure listed three partitions, usually of `__consumer_offsets`, and never a topic with four offline ones;
- a controller with a stalled disk was "catching-up";
- at a width of 390 px, details and group IDs were cut.

**Cause.** `GroupLags` sums only committed partitions, and does not know their log starts. `OverviewBuilder` lists partitions in the order of topic names. `ControllerSummary` compares only metadata versions.

**Test.** `OverviewBuilderTest.lagCountsOrMarksThePartitionsWithoutACommit`, which is expected to fail. It covers only the partitions without a commit.
