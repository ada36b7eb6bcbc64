# An empty controller with an entry of a later term overwrote restored logs

**Found by** 2 failures in about 50 runs of the controller restore procedure. The cause was found by reading the code; a model wrote the test and the fix.

**Cause.** Raft elects by the term of a log's last entry, committed or not. The summary that a running controller compared ended at its last applied entry. A controller that had
only Raft's own first entry of a later term, uncommitted, therefore saw no conflict with a restored peer, became that peer's bound for votes, and won the election.
[An earlier fix](new-cluster-accepts-loss.md) removed one source of such entries, and [another](foreign-position-blocks-the-quorum.md) covered status requests once the entry was applied.

**Fix.** Whenever the log ends in a later term than the summary, `MemberHistory.summarizeToEnd` extends the applied prefix over the entries in the log. Every request is sent and
checked with that summary, which replaces the special case for status requests.

**Rejected.** Moving only the summary's position to the log end. A follower that holds a committed entry but has not applied it would seem to lack it. If the leader died then,
the two survivors would refuse each other for good.

**Failed attempt.** Where the entries cannot be read, only the position moves. The first version left the commit term behind there, so the restored leader and the empty controller kept refusing each other.

**Tests.** `QuorumStartupTest.uncommittedEntryOfALaterTermDoesNotOverwriteRestoredLogs` drops the appends of an empty quorum, restores two disks, and loses their entries without the fix.
`MemberHistoryTest` covers unapplied entries, an unapplied formation and a truncated tail. Its two earlier tests keep their summaries and expectations, on the new method.

**Cost.** Each request between controllers reads the log end. Between an election and the next applied entry, a controller also decodes its unapplied entries. Neither was measured. No format changed.
