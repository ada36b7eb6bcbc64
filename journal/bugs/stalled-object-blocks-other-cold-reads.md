# One stalled object blocked the other evicted partitions of a Fetch

**Found by** a tester (a model), on real processes.

**Symptom.** The GETs of one object stalled. A Java consumer with `fetch.max.bytes` of 1 MiB had 6 of 12 evicted partitions after 14 s, in 2 of 3 runs. On 0.4.0 it had 11.

**Cause.** A Fetch admits as many reads of a source as its response can take. A stalled read kept its share until its timeouts, and here one read was the whole share.

**Fix.** The first eight overdue reads of a source take no share (`ColdReads.sumWaitingBytes`). A read is overdue after 500 ms, or after the request's wait if that is longer.
The limit keeps the reads of a source that is only slow from growing without bound.

**Test.** `FetchProgressTest.stalledReadsDoNotBlockOtherPartitionsOfTheirSource`, and `stalledSourceGetsABoundedNumberOfReads` for the limit.

**Cost.** A session may have eight more reads per shard and source while that source is slow. More than eight stalled objects still block the others until their timeouts.

**Rerun.** The tester's script completed 11 of 12 partitions in 5 of 6 runs. The other, at a load average of 70, completed none within its 14 s and was not traced. The build before the fix also had one such run.
