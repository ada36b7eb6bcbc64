# An offline partition blocked offset fetches of other topics

**Found by** a tester (a model), as a regression of [the retriable error](handover-serves-deleted-topic-position.md). A consumer of a healthy topic read nothing while a recreated topic of its group was offline.

**Cause.** The coordinator required the log start for each of the group's positions in deleted topics.

**Fix.** It requires only those of the requested partitions.

**Test.** `MembershipApisTest.positionInADeletedTopicDoesNotFailAFetchOfAnotherPartition` fails without the fix.

**Cost.** The request's topics are resolved twice.
