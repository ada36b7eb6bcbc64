# A pipelined burst makes new producers time out

**Open. Found by** a tester (a model), as a regression of [the limit on pipelined first requests](pipelined-jobs-exceed-quota.md).

**How it shows.** After a burst of 180 s of the quota, a new producer's record of 100 bytes fails after 120 s. Under a lasting overload, the first requests that are stored have already expired in their clients.

**Cause.** A first request waits until the pipelined bytes are repaid, also beyond its timeout.

**Not attempted.** A bound on that wait lets the pipelines exceed the quota again, which is worse. Instead, a request could pass while the pipeline behind it waits.

**Test.** `QuotaTest.pipelinedBurstDoesNotDelayAFirstRequestBeyondItsTimeout`, expected to fail.
