# A forced election of an empty replica made uploaded records unreadable

A tester (a model) replaced all disks of a tiered partition, and ran the forced election that `cluster status` prints. The 1,000 uploaded records were intact, but a restore copied none and exited with 0.

**Cause.** The election compared only local logs, and forked at offset 0. The objects then belonged to a discarded history. A lagging or old winner lost its missing uploads in the same way.

**Fix.** The fork follows the uploads, and the winner [imports](../decisions/upload-import.md) them before it leads.

**Cost.** The winner reads every uploaded batch that it lacks. A forced election waits for a listing, and needs `--broker` while the store is unreachable.

**Tests.** `UploadImportTest`, `TieredForcedElectionTest`. `PartitionCopyTest.restoresTheUploadsFromBeforeAForcedElectionOfAnEmptyReplica` now has the fork that the controller writes.
A fork at offset 0 remains possible with `--broker`, and a restore then lists the discarded objects.
