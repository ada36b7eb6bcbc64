# A second acceptance from one backup reused a leader epoch

**Found by** a tester, which is a model, by reading the code. It was reproduced on real processes in 2 of 2 runs.

**Cause.** The epochs of a log search follow from the backup and from the logs that reply. Two searches from one backup, each forced without the other's winner, both elected in
epoch 1,048,578. Leader and follower compared their markers only if the follower's end epoch was below that of the forced election. So the first winner joined the ISR with its own
record at offset 1, and served it after a failover. With a higher epoch, it truncated its records without a quarantine.

**Options.** The controller cannot know the epochs of an absent log. A random margin makes equal epochs rare, but leaves the higher ones. An epoch that is derived from the
accepted version overflows 31 bits after two acceptances.

**Fix.** After a forced election, the leader sends its markers to every follower that is not admitted. That follower quarantines what follows a conflicting marker, or the last common
epoch if that precedes the election.

**Test.** `RetainedLogTest.followerOfALostLogSearchCopiesTheWinner`.

**Cost.** One outline per subscription of a replica that is not admitted, in partitions that ever had a forced election.

**Limit.** Until a leader has compared it, such a log can have the highest position. A further forced election without `--broker` then elects it.
