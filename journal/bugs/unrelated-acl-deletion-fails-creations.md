# Deleting an unrelated ACL failed queued creations

**Found by** a tester (a model), with librdkafka. Release 0.2.0 is not affected.

**How it showed.** A client queued 300 ACL creations. Another deleted one unrelated ACL, and most remaining creations failed with `NOT_CONTROLLER`.

**Cause.** Every creation conflicted with every deletion, also in [the rule for overtaken requests](timed-out-alteration-waits-in-broker.md).

**Fix.** `AclChangeHistory` keeps recent ACLs and filters. An overtaken creation or deletion fails only if a filter matches an ACL. All 300 creations now succeed on real processes.

**Tests.** `DelayedAdminRequestTest.newerAcl*` fail without the fix. `rejectsAclCreationAfterTheEvictionOfANewerFilter` checks the memory bound's effect.

**Cost.** The controller keeps about a million characters each of ACLs and filters. An evicted element matches every older request.
The version check still treats all ACLs as one resource, which costs only a resend.
