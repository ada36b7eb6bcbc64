# PLAIN ignored a password that was changed for SHA-512 alone

**Found by** a tester (a model), by reading.

**How it showed.** A user with both SCRAM credentials could log in through PLAIN with the old password, and not with the new one.

**Cause.** PLAIN always checked the SHA-256 credential, and the metadata did not say which was newer.

**Fix.** The controller gives each credential a revision above the user's earlier ones, and PLAIN checks the highest. Credentials from earlier releases, or from one request, tie, and SHA-256 then applies as before.

**Test.** `SaslTest.plainChecksThePasswordThatWasSetLast`, `SecurityControlTest.credentialGetsARevisionAboveThoseOfEarlierRequests`.

**Cost.** One optional field in the credential record, which earlier releases skip.
