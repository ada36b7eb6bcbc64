# A throttled connection's backlog lost its age every 16 MiB

**Found by** a tester (a model). A librdkafka handle produced at twice its quota and sent admin requests, which timed out. In 8 of 55 rounds one overwrote a later `retention.ms`, and all 100 records were deleted.

**Cause.** `SocketBacklog` started a new backlog at its byte limit, dated from the last suspension, although the socket held 5 s of input.

**Fix.** If reads were suspended during the last 16 MiB, the new backlog is dated from the first read of those bytes.

**Cost.** A request on such a connection counts as old as a read 16 to 32 MiB earlier, so it can fail retriably after a conflicting change in that time.

**Test.** `SocketBacklogTest.throttledBacklogKeepsABoundedAgeBeyondTheByteLimit` fails without the fix.
