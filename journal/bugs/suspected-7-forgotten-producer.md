# An expired producer's retry was stored twice

A tester (a model) withheld a response until the producer's row had expired.

**Cause.** An unknown producer's batch was appended without a look at the log, also at sequence 0.

**Fix.** The producer history keeps the ID range and the last offset of the producers that it has removed. For an ID in that range, the leader scans
from the first batch that has reached the retry's timestamp up to that offset, which for a new batch is nothing. A search that outlasts its request
continues at the next attempt.

**Tests.** `LateRetryTest.retryOfAnExpiredProducerIsFoundInTheLog` and `rebuiltReplicaKnowsThatProducersHaveExpired`.

**Cost.** In a log that has expired producers, an unknown producer's first batch may wait for a lookup and for up to 1 GiB of reads. The original is missed
beyond that, if it was removed, or if it expired before the upgrade. It is also missed if the retry has new timestamps and either starts at sequence 0
or is in a range above 16 MiB.
