# The background budget stopped yielding in a long burst

**Found by** a model, by reading, after a cold replay under a burst of appends had shown a tail p99 of up to 1,091 ms. That run was not repeated, so this need not be its cause.

**How it showed.** In a model of a disk on which appends wait 60 to 200 ms, the replay's rate grew again during the burst. After 15 to 18 s it had tripled that wait.

**Cause.** A delay that persists at the minimum rate becomes the baseline, and the target is 1.5 times the baseline. Samples were clamped to 20 ms, so above a baseline of 13.3 ms
none could exceed the target. A WAL wait of 53 ms is enough.

**Fix.** The bound of a sample is at least twice the baseline.

**Test.** `BackgroundBudgetTest.replayYieldsThroughoutABurstOfAppends`.

**Cost.** Background work is slower on such a disk. Reads that only keep pace with their log's growth stay uncharged, so those still grow with a burst.
