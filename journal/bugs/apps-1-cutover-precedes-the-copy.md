# The documented cutover did not wait for the copy

**Found by** a tester (a model). Step 4 of the migration passed with 16 to 22% of a topic without a group copied, and the late copies superseded 100 new values.
It also passed with 5 of 105 records, while a topic that Runflat had refused blocked MirrorMaker's task.

**Cause.** The step read the groups' lag, which is 0 for a stopped copy too. The failback of the second site had the same step.

**Fix.** Both pages wait for [`runflat mirror check`](../decisions/mirror-cutover.md). The migration then stops MirrorMaker and checks again, before any application starts.

**Tests.** `MigrationIT`, `MirrorCheckIT` and `SecondSiteIT`. `MigrationIT` replaces the migration test of `FrameworksIT`, and has all its topics.

**Cost.** A new command, and two runs of it while the producers are stopped.
