# A controller at another's former address cut all brokers off

A tester (a model) moved two controllers, the second to the address of the first.

**Cause.** A link stayed with whichever controller answered.

**Fix.** `ControllerStatus` names its sender, and `ControllerLocator` drops a link to the wrong one and tries the next address. That covers `cluster status` and the cluster clock. `ClusterVersionControl` now checks the node ID or incarnation too.

**Tests.** `ControllerAddressTest`, `ClusterVersionTest.staysWhileAnUpgradedControllerRespondsAtTheAddressOfAnOldOne`.

**Cost.** None known. A controller of an earlier release is not checked.
