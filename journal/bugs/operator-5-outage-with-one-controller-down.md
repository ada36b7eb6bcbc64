# After a full outage, one intact controller did not rebuild two empty ones

A tester (a model) found the hang of [one controller that stays down](controller-1-no-quorum-after-outage.md), and the same with two empty controllers.

**Cause.** Both rows of the gate's table waited for a registered broker.

**Fix.** The same. An empty controller takes the list of brokers from the summary of the longest log among its peers.

**Tests.** `ClusterRestartIT`, third round.

**Cost.** None beyond that fix.
