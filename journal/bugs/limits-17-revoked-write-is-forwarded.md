# A write was stored after its ACL had been removed

A tester (a model) paused a follower, removed an ACL, and then sent a batch to that follower. The leader stored it in 9 of 10 rounds.

**Cause.** The follower authorized the batch with its old ACLs, and the leader could not check that.

**Fix.** A forwarded batch carries the metadata version at which it was authorized. The leader refuses it if its own ACLs have changed since.

**Tests.** `ForwardingTest.batchThatOlderAclsAllowedIsNotStored`.

**Cost.** An ACL change at the moment of a handover can reorder retries. Brokers of release 0.2.0 send no version.
