# Compaction made a batch 25 times larger

**Found by** a tester (a model), as a lead. It repeats in `BatchFilter`, and was not run on real processes: a zstd batch of 803,621 bytes
lost one record and then had 20,007,489 bytes, far above `max.message.bytes`.

**Cause.** The remaining records were compressed with the codec's defaults. A producer can use a larger window, larger blocks or a higher
level, in any codec, and the batch's header does not say so.

**Fix.** A batch that grew to more than twice its size or to more than 1 MiB is compressed again with the largest blocks, or a zstd window that
spans it, at rising levels until it fits. That batch now has 805,947 bytes. The topic's limit is not the trigger, because a batch of 12 KB also grew, to 253 KB.

Keeping the original would keep deleted values. Splitting the batch would give replicas different batch boundaries.
So a size is not guaranteed: fewer records can compress worse. In one Snappy batch they took 2% more with the producer's own settings.

**Tests.** `BatchFilterTest`: `batchOfALargerWindowKeepsItsRatio` and `largeBatchOfAHigherLevelDoesNotGrow`.

**Cost.** Only for such batches: up to three more compressions on the compaction thread. The last, zstd level 19, is slow: a test that applies it twice to 7 MB of text took 21 s on a busy machine.
The retry needs a zstd window of up to 64 MiB outside the heap, also in consumers, or two LZ4 blocks of 4 MiB.
