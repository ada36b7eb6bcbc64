# An outage fenced static librdkafka members of a mixed group

**Found by** a tester (a model). After 10 s without a coordinator, most static classic members of a group with both protocols failed with `FENCED_INSTANCE_ID`.

**Cause.** librdkafka clears its member ID at its session timeout, and then commits with its instance ID. Each protocol had its own identity check, and only
the classic one exempted an empty member ID.

**Fix.** Both use `MemberIdentity.getMismatchError`.

**Test.** `ProtocolMigrationTest.commitWithAnInstanceIdAndNoMemberIdIsNotFencedInAMixedGroup`. **Cost.** None.
