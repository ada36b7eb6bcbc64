# A rolling restart exhausted the heap with copies of producer rows

A tester (a model) restarted three brokers in turn while 510 producers wrote to 1,000 partitions, on heaps of 256 MiB. The live heap grew from 130 to 216 MiB, and a broker that was not being restarted exited.

**Cause.** Each producer's first batch in a leader epoch copies its row for 15 minutes. The copies were limited per partition, to 1,024 more than its rows, and no quota counted them.

**Fix.** A directory's copies are limited to a quarter of its limit of rows, which its logs share in proportion to their rows. At that limit, a new copy replaces an older one.
Replay, and checkpoints or snapshots of 0.4.0, start at a quarter of each log's rows, so a directory that has too many copies still loads.
A table also kept the array capacity of its peak, which the quota did not count. It now shrinks.

**Test.** `ProducerTableTest.copiesOfSeveralElectionsStayWithinTheirShareAndIncludeTheNewest`. In the tester's case, 152 MiB are live after the third restart.

**Cost.** Without its copy, a Java producer's retry of a deleted batch succeeds without an offset. That needs a directory whose copies are at the limit, or a restart.
