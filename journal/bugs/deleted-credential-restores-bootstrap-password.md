# Deleting a credential restored the bootstrap password

**Found by** a model, by reading.

**How it showed.** After an operator deleted the bootstrap user's credential, `sasl.bootstrap.password` logged in again.

**Cause.** A deletion left no record, so a deleted user looked like one that was never created.

**Fix.** The metadata keeps the last 10,000 deleted user names. The bootstrap password does not apply to them, and its sessions end. A snapshot has a deletion record for each name, which changes nothing in earlier releases.

**Test.** `SaslTest`: `deletionOfACredentialDoesNotRestoreTheBootstrapPassword`, `deletionOfTheBootstrapUserEndsItsSessions`. `MetadataStateTest.recordsRestoreTheLatestDeletedUsersAndTheirNewCredentials`.

**Cost.** Recovery from a lockout needs a new user name. The names take an estimated 6 MB at most per copy of the metadata, outside its limit. A snapshot of 0.1.0 or 0.2.0 omits them, so a deletion before the end of the upgrade can be forgotten.
