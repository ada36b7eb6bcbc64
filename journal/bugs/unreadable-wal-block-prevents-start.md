# An unreadable WAL block without live data prevented the start

**Found by** a tester, which is a model. The sector was in a large batch that a checkpoint covered, or in the first block of an unused WAL file.

**Cause.** Recovery reads the first block of every file and the whole file in which replay starts, and any error ended it.

**Fix.** `WalRecovery` reads through `BlockReader`. A bad block is an error only where the chain of frames may continue, and the message names its file and position.
Treating that block as corrupt too was rejected: transient errors on two brokers would then discard acknowledged records for good.

**Test.** `UnreadableWalBlockTest`, which also makes each block of each WAL file unreadable in turn, and requires that nothing is lost. It was not repeated on a real device, because the kernel had no device mapper.

**Cost.** None. A directory with an unreadable live frame, checkpoint or identity file still does not open.
