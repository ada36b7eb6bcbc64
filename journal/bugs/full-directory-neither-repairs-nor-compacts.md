# A full directory could neither repair nor compact

**Found by** a tester, which is a model, by reading. Both repeat on the simulated cluster.

**Cause.** Only the compaction of a log above `retention.bytes` could use the reserve. A corrupt range stayed unreadable, and a directory that a compacted topic without that limit had filled stayed full for good.

**Fix.** The repair of a corrupt range may use the same half of the reserve. On a full directory, every compacted log with uncompacted segments is due, whatever its dirty ratio, and may use it too.

**Tests.** `RepairTest.fullDirectoryIsRepairedWithinItsReserve`, `FullDirectoryCompactionTest`.

**Cost.** A full directory compacts without pacing. A range whose replacement exceeds the available half of the reserve still waits for space, and the scrub still pauses.
