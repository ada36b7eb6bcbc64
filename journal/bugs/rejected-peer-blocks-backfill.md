# A rejected peer's compaction state blocked a backfill

**Found by** a tester (a model), by reading the code. It was reproduced in a replication test, not on real processes.

**How it showed.** A copy that starts inside a compacted gap left an absent range that ends inside an original batch. The preferred peer still had that batch, which the writer rejected. The range stayed absent, although the next peer had a gap that fits.

**Cause.** `RangeFetch` kept the first peer's compaction state for a file that had none of its data, and ended at the next peer's different state. Every sweep repeated that.

**Fix.** A rejection that leaves the file empty clears the state. The writer stays, because it keeps the fetch from declaring a loss of offsets that a peer has sent.

**Test.** `RejectedRangeTest.continuesWithAPeerThatHasAnotherCompactionState` fails without the fix.

**Cost.** None.
