# A replacement disk stayed empty while another directory did not open

A tester (a model) replaced one of three disks while a second could not be opened. No replica was rebuilt.

**Cause.** The broker did not know the ID of the unopened directory, so `ShardLogs` created no log for any replica whose recorded directory was absent.

**Fix.** The registration now [lists that ID as failed](controller-5-unopened-disk-never-replaced.md). Only its replicas stay offline.

**Test.** `LostReplicaIT.replacementDiskIsFilledWhileAnotherDoesNotOpen`.

**Cost.** None.
