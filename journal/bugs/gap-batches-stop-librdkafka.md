# librdkafka failed on a compacted topic with MSG_SIZE_TOO_LARGE

A tester (a model) found it with 12 or more partitions and no fault. kcat 1.7.1 with default settings failed after 331 of 656 records of 16 partitions.

**Cause.** The [fix for long gaps](cleanup-9-consumer-never-passes-gaps.md) returned a gap batch whenever a read stopped after a gap, as it does at a byte limit or
a disk read. For each result without a message, librdkafka doubles the partition's fetch size and never lowers it. At 1 GiB, after ten results, it reports the error.

**Fix.** Such a result has no batch. The client repeats its offset, and the connection's session continues after the gaps, as it already did for KafkaJS.
A gap batch remains where nothing else advances the client: before the high watermark, and in a response without records whose session is not cached.

**Rejected option.** librdkafka does not count control batches. But one with a record is a message to clients that do not filter them, and one without is
unusual enough that it would need a test with each client.

**Tests.** `CompactionIT.librdkafkaReadsAcrossGapsThatEndItsResponses` and `FetchGapTest`.

**Cost.** A client that reconnects or pauses a partition within a run of gaps reads that run again.
