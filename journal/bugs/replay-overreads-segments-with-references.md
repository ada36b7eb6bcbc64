# A replay read up to twice its bytes from segments with references

**Found by** a model that compared the disk's reads with the delivered bytes in a benchmark.

**Symptom.** A replay of batches of about 100 KB read 937 MB/s and delivered 657, and in a slower period 715 for 377. The bound is 1.5. The budget was charged only for the delivered bytes.

**Cause.** A segment holds small batches and references to large ones. Each query read twice the segment's *mean* share of inline bytes, plus 32 KiB. In a segment that was half inline, that is a whole
MiB, also where the next MiB of batches was ten references.

**Fix.** A query starts with 1/32 of its size. Each further read is at most four times as large, and no larger than the batches so far predict (`ExtentQueries.advanceToNextBatch`).

**Test.** `ColdReadTest.replayOfLargeAndThenSmallBatchesReadsLittleMoreThanItDelivers`: a ratio of 1.53 before, and 1.03 after.

**Cost.** An inline MiB of such a segment takes four reads instead of one. Backfill's `ReadStored` still sizes its reads by the mean.
