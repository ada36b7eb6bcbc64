# DeleteRecords succeeded while a replaced ISR served those records

**Found by** a tester, which is a model, in 3 of 3 runs. Two of three replicas were cut off from the controllers, and a forced election made the third the leader. Its deletion succeeded, and the old leader still served offset 0.

**Cause.** The deletion waited for one read lease. A leader renews that lease from its follower without limit. Revocations and topic deletions already awaited the replaced ISRs in the metadata.

**Fix.** The controller stores the deletion and returns a timeout while such an ISR exists. Those records name no partition, so any partition with a forced election waits, as for a topic's deletion.
Retention cannot wait, or the winner's disk would fill; that is a stated limit.
