# In an outage of the store, a tiered topic filled its followers

A tester (a model) gave two followers less space than their leader. They became full, and an untiered topic stopped until the store returned.

**Cause.** Only the leader checked its space before a tiered write.

**Fix.** Followers report whether they have space, and the leader admits by its quorum. A follower without space leaves the ISR if the others suffice.

**Tests.** `AppendSpaceTest.backlogOfTwoFollowersStopsTheLogUntilTheyHaveEvictedIt` and `followerWithABacklogLeavesTheIsrAndReturnsAfterItsEviction`.

**Cost.** See [the decision](../decisions/disk-space-admission.md#costs).
