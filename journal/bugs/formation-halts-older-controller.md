# A new cluster halted its controller of release 0.2.0

**Found by** a tester, which is a model.

**Cause.** The first leader wrote the latest cluster version, whose entries an older member refuses.

**Fix.** It writes the lowest protocol version that its Raft connections negotiated. A formation needs an answer from every member, so that version is known. It rises as after any upgrade.

**Test.** `RollingUpgradeIT.formsWithOneControllerOfThePreviousRelease`.

**Cost.** None. Brokers are unknown at the formation, so an older one still cannot join a new cluster of newer controllers.
