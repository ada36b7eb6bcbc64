# Deleting one of a user's two credentials ended a PLAIN consumer

**Found by** a tester (a model). The Java consumer's `poll` threw `TopicAuthorizationException`, although its password and ACLs were valid.

**Cause.** A Fetch that waited through its session's revocation was answered as if the user had no ACLs. Clients do not retry that error.

**Fix.** The broker closes the connection instead, so the next login decides. No cost.

**Test.** `SaslTest.waitingFetchGetsNoRecordsAfterTheDeletionOfItsCredential` now expects a close without a response, instead of the error.
