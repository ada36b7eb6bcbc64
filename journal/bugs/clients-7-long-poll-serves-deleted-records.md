# A waiting Fetch returned deleted records

A tester (a model) deleted records while a Fetch waited for `fetch.min.bytes`. The response had them 14 s after the acknowledgment.

**Cause.** The first pass copied the batches. Later passes compared the log start with the offset after them, and an error kept them in the response.

**Fix.** Each pass, and `ResultVerifier` after the wait, compares the log start with the fetch offset. The verifier also discards the records of a replica that
may no longer serve reads, since it would not learn of a deletion.

**Tests.** `FetchTest.waitingFetchDiscardsRecordsThatWereDeleted` and `waitingFetchDiscardsRecordsWhenTheLeaseEnds`.

**Cost.** Records that a Fetch had read before a leader change are read again from the new leader.
