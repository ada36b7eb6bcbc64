# Compaction made a batch 25 times larger

**Found by** a tester (a model), as a lead. It repeats in `BatchFilter`, and was not run on real processes: a zstd batch of 803,621 bytes
lost one record and then had 20,007,489 bytes, far above `max.message.bytes`.

**Cause.** The remaining records were compressed with the codec's defaults. A producer can use a larger window, larger blocks or a higher
level, in any codec, and the batch's header does not say so.

**Fix.** A batch that grew to more than twice its size or to more than 1 MiB is compressed again with the largest blocks, or a zstd window that
spans it, at rising levels until it fits. That batch now has 805,947 bytes. The topic's limit is not the trigger, because a batch of 12 KB also grew, to 253 KB.

Keeping the original would keep deleted values. Splitting the batch would give replicas different batch boundaries.
So a size is not guaranteed: fewer records can compress worse. In one Snappy batch they took 2% more with the producer's own settings.

**Failed attempt.** The first version also tried gzip level 9, LZ4 level 17 and zstd level 19. A tester (a model) wrote a 3 MB gzip batch that took over 120 s at level 9, so each pass
timed out and the batch was never compacted. That hang is worse than growth, so those levels were removed.

**Tests.** `BatchFilterTest`: `batchOfALargerWindowKeepsItsRatio` and `gzipOutputDoesNotDependOnTheProducersLevel`. `largeBatchOfAHigherLevelDoesNotGrow` is expected to fail: its gzip
batch grows by 2%, its LZ4 batch by 21% and its zstd batch by 38%.

**Cost.** Only for such batches: up to two more compressions on the compaction thread.
The retry needs a zstd window of up to 64 MiB outside the heap, also in consumers, or two LZ4 blocks of 4 MiB.
