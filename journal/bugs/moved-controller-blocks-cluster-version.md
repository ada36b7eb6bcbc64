# A moved controller held the cluster version back

A tester (a model) replaced the last old controller with one at a new address, as documented. The cluster version never rose.

**Cause.** The active controller copied the voters' addresses at the start of its term, and kept probing the old one.

**Fix.** Each round of `ClusterVersionControl` reads the current addresses. No cost. The test is `ClusterVersionTest.probesAMovedControllerAtItsNewAddress`.
