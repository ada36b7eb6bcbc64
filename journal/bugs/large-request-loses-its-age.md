# After a pause, input beyond the first read counted as new

**Found by** a tester (a model).

**How it showed.** A broker was paused for 1.2 s with a librdkafka alteration of 3 KB in its socket. The call timed out, and another client set `retention.ms=-1` through another broker. The old request was then applied, and deleted all records.
DeleteRecords and pipelined DeleteGroups lost later records and commits in the same way.

**Cause.** Only the first poll after a pause reported a delay, and it reads 2 to 16 KiB.

**Fix.** `SocketBacklog` gives later reads the age of the first, while the previous one filled its buffer or ended inside a request. It observes the reads below TLS. The kernel's receive time no longer dates a request if more input follows it or arrived after the first read.

**A second cause.** With that fix, 5 commits were still lost in 60 rounds of about 300. A clock reading can lower the cluster time by milliseconds, so a commit's stamp fell outside the interval that `LastWriters` had for it, and counted as the deleting connection's own.
A temporary log line showed such falls. The interval now covers both directions, and 60 more rounds lost none.

**A variant.** A tester of the fix pipelined 880 KB of alterations, with no fault. A short read that ended between requests, or inside a TLS record, ended the backlog while the rest waited in the client's send buffer.
The first attempt continued a large backlog only through suspensions above 1 s. Another tester showed that a resumed broker refuses a window of requests faster.
A backlog of 32 KiB or more now lasts until the broker has waited 500 ms in total for input.

**Tests.** `AdminTest.inputOfAPauseKeepsItsAgeUntilTheSocketIsDrained`, `SocketBacklogTest` and `LastWritersTest`. Two mutations remove the fixes.

**Cost.** A new request that joins a backlog counts as old as the pause, so a conflicting change can fail it retriably. That tester showed it for a commit of 140 KB that was sent just before the resume. The backlog ends after 16 MiB.

**Left.** Requests that leave the client's send buffer later than that are [delayed by the network](retransmitted-admin-request.md).
