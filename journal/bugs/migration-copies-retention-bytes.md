# The documented migration deleted records of a compressed topic

**Found by** a tester (a model). A gzip topic used 15% of its `retention.bytes` on Kafka. Runflat kept only about 12,200 of its 30,000 records, and a lagging group skipped about 16,800.

**Cause.** The page's file copied `retention.bytes`. MirrorMaker decompresses the records, and the limit counts the batches as they are produced.

**Fix.** The file omits `retention.bytes`, and the procedure sets it after the groups have read the copied records. The broker's default stays unset for the same time.
Runflat's shorter default of `retention.ms` could also delete records that Kafka still holds, so the procedure sets Kafka's.
A codec for MirrorMaker's producer was rejected as the fix, because its batches can compress worse than the originals.

**Test.** `FrameworksIT.mirrorMakerMovesTopicsAndAGroupFromKafka`, with the topic `compressed`.

**Cost.** One more step. A topic has no size limit during its move.
