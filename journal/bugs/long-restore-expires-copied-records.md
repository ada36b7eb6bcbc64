# A long restore deleted the records that it had copied

A tester (a model) restored a topic with `retention.ms=45000` beside a large one. After 75 s, none of its 1,000 records was left, and the command exited with 0.

**Cause.** The copy suspended `retention.bytes`, but not `retention.ms`. Ages count from each record's commit in the target, and no client may read until the command ends.

**Fix.** The copy suspends both. Putting the old value back would still delete the records at once, so a copy that took over half of it adds its duration to the setting, and reports that.

**Test.** `TargetClusterTest.longCopyExtendsTheRetentionTimeAndReportsIt`.
