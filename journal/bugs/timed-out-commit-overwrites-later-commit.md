# A timed-out offset commit overwrites a later one

**Found by** a model, by reading.

**How it showed.** A client times out, closes its connection and commits again on a new one. TCP then delivers the first commit, and
the older offset replaces the acknowledged one.

**Cause.** The coordinator applied commits in the order in which the broker read them.

**Fix.** `LateCommitFilter` looks for a commit of the same partition by another connection since this connection's previous response.
If there is one, it waits for a close that may follow, as [admin requests](retransmitted-admin-request.md) do, and drops the commit
if the connection has closed. Later commits of that connection wait behind it.

**A bug of that fix,** found by a tester (a model) with the Java consumer. A connection's own commits were told from others by the time of its last one, so a late commit
of one partition let that of the next pass. `CommitPeriod` now excludes only the period of its own commits (`dropsLateCommitBehindOneOfAnotherPartition`, which fails without it).
A commit that is read after the response to its predecessor still counts as new.

**Rejected.** Dropping every commit of a closed connection loses the last commit of a client that exits without waiting. A retriable
error for every conflict needs no wait, but `commitAsync` does not retry.

**Cost.** A commit waits for up to 500 ms if another connection committed its partition while its own was silent. The limit of the
admin requests remains: a close that arrives later than that is not seen.

**Tests.** `OffsetApisTest`: `commitOfAClosedConnectionDoesNotOverwriteALaterCommit` was expected to fail before; its client now has
the silence of a real connection. `dropsRetransmittedCommitWhoseCloseFollows` and `storesLastCommitOfAClientThatExitsWithoutWaiting` are new.
