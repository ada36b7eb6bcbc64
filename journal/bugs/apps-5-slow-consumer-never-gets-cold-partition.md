# A slow consumer never got a partition that was only on disk

A tester (a model) found it on real processes. A Java consumer with 32 s per poll, or 2 s beside another replay, got only its live partition.

**Cause.** A Fetch with any records did not wait for the disk read that it had started. The cache dropped the result before the next Fetch, which started the same read again.

**Fix.** A Fetch waits for its reads unless its client has just returned at once, and waits longer for a read that it had to repeat. See [cold reads](../decisions/cold-reads.md).

**Tests.** `FetchProgressTest.slowConsumerGetsColdRecordsInEachResponse` and `slowConsumerWaitsLongerOnceAResultWasEvicted`.

**Cost.** A consumer that took 250 ms or more since its last response, or has just connected, gets its live records up to 500 ms later while it also has a cold partition. After a repeated read, that is up to 5 s.
