# A forced election of an empty replica makes uploaded records unreadable

**Open.** A tester (a model) replaced all disks of a tiered partition, and ran the forced election that `cluster status` prints. The 1,000 uploaded records were intact, but a restore copied none and exited with 0.

**Cause.** The election compares only local logs, and forks at offset 0. The objects then belong to a discarded history.

**Done so far.** The preview says to restore first, and a restore lists those objects and exits with 3.

**Not built.** The winner should adopt the newest head in the store before it forks. That makes an election wait for the store, and needs `spec/tiering.pml` to cover it.

**Tests.** `PartitionCopyTest.listsTheUploadsFromBeforeAForcedElectionOfAnEmptyReplica`. `restoresTheUploadsFromBeforeAForcedElectionOfAnEmptyReplica` is expected to fail.
