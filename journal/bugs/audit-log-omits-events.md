# The audit log omitted three kinds of events

A tester (a model) found them by reading.

| Missing event | Cause | Fix | Test |
|---|---|---|---|
| The fencing of a producer | InitProducerId was exempt as a producer's request | It is audited if it has a transactional ID. `CONCURRENT_TRANSACTIONS` has the outcome `unknown`, since the fencing precedes it | `AuditSelectorTest`, `AuditedRequestTest` |
| The close of an expired session | The decoder treated it as a malformed request | Each request that its session's state rejects is a denial: unauthenticated, in an exchange, expired or revoked | `SaslTest.auditsARequestOfAnExpiredSession` |
| A repeated denial of Metadata | The cache returned the response without a check | A response with a denial is not cached | `AuthorizationTest.auditsEachRepetitionOfADeniedMetadataRequest` |

An initialization that names the current producer ID and epoch is audited too, because DescribeTransactions shows both to other principals.

**Cost.** One line per start of a transactional producer, and per retry of it. A denied Metadata request is computed each time.
