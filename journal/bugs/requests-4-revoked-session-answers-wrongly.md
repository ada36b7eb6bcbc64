# A request whose session was revoked meanwhile got a wrong answer

**Found by** a tester (a model). During 25 deletions of one of a PLAIN user's two credentials, 16 listings succeeded with 0 to 7 of 10 groups.

**Cause.** A revoked session has no permissions, and handlers read them after a wait. [The earlier fix](revoked-fetch-ends-consumer.md) covered only Fetch. The code also allowed such a Metadata response into the cache that the user's other sessions share.

**Fix.** If a request of any API has read revoked permissions, `Responder` closes the connection instead of responding. Such a Metadata response is not cached. No cost.

**Test.** `SaslTest.waitingMetadataRequestGetsNoDenialAfterTheDeletionOfItsCredential`. The cache condition has no test.
