# A deleted credential kept its connections

**Found by** a model, by reading.

**How it showed.** A user whose credential was deleted continued on its open connections.

**Cause.** Credentials were checked only at login.

**Fix.** A session keeps its `Login`, which each request and each Fetch response checks against the latest image. The controller stamps a new credential with its `creationVersion` and keeps that in a replacement. So an idle session also ends if the user was created again, and a new password ends none, which lets applications change theirs one by one.

**Test.** `SaslTest`: `deletionOfACredentialEndsItsSessions`, `idleSessionEndsIfItsCredentialWasRecreatedButNotIfItWasReplaced`, `waitingFetchGetsNoRecordsAfterTheDeletionOfItsCredential`. `SecurityControlTest.onlyADeletionChangesTheCreationVersionOfACredential`.

**Cost.** Two map lookups per request on a SASL listener. A controller of 0.2.0 writes no stamp, so an idle session survives a deletion and creation by it.
