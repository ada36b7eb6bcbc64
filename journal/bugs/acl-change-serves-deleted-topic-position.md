# An OffsetFetch that overlapped an ACL change served the position in a deleted topic

**Found by** a tester (a model), as a regression of [validating only the requested partitions](offline-topic-blocks-offset-fetch.md).

**Cause.** The filter omitted denied topics, and the response read the permissions again.

**Fix.** The filter ignores the ACLs.

**Test.** `MembershipApisTest.positionOfADeniedTopicIsValidatedBecauseItsAclCanChangeDuringTheFetch` fails without the fix.

**Cost.** A fetch that names such a denied topic gets the retriable error while its leader is unreachable.
