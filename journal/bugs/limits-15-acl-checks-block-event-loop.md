# ACL checks blocked an event loop

**Found by** a tester (a model), with real processes.

**How it showed.** With 29,000 ACLs on one prefix, a Produce request for 30,000 names blocked a shard for 18 to 35 s.

**Cause.** Each decision copied and scanned the ACLs of all principals on the matching patterns.

**Fix.** `PatternRules` holds the merged operations per principal and host. Prefixed patterns link to their longest prefix, so one search in a sorted map finds all that match.

**Test.** `AclSetTest.decisionDoesNotVisitTheAclsOfOtherPrincipals`, and `indexAgreesWithAScanOfAllAcls` for the answers.

**Cost.** The index takes more heap per ACL. Not measured.
