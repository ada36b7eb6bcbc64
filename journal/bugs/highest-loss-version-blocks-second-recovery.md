# The highest accepted loss blocks a second recovery (open)

**Found by** a tester (a model). After `accepted.metadata.loss.version=100000000000` and a second loss, brokers were refused at that value, and higher ones were invalid.

**Cause.** An acceptance raises the metadata version above the setting, which has a fixed maximum.

**Not fixed.** No change was implemented. A higher maximum has the same defect. Without one, the producer IDs overflow, because `LossAcceptance` skips 2^20 of them
per version. A maximum relative to the surviving version fails for a backup from before the first acceptance.

**Tests.** `NodeConfigTest.acceptsTheVersionThatFollowsTheHighestAcceptedLoss` is expected to fail.

**Later.** [Fixed in 0.4.0](../decisions/accepted-versions.md).
