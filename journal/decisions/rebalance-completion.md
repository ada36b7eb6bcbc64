# When a rebalance is complete

`cluster rebalance` printed "Complete." with 9 of 10 rack conflicts left. After one redirection it dropped every move to that
full broker, to avoid a livelock, and it defined "complete" as "my plan is empty".

Exempting rack repairs from the drop fixes that history only. A rebalance that *starts* while the only broker of a rack is
full or down plans no repair at all, and was complete by the same definition. So the command now also judges by the
final metadata: while a partition has two replicas in one rack and an uncordoned broker is in a rack that it lacks, the result is
"Unfinished" with that count, and exit code 4.

The first unit test of this waited forever, because the test's fake cluster ignored moves that only reorder replicas.
