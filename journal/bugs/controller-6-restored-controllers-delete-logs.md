# Brokers accepted restored controllers whose version had caught up

A tester (a model) restored all controllers and let an empty broker advance their version. The other brokers then deleted a topic's replicas.

**Cause.** A counter stood for a history. Raft terms would not do either, because restored controllers repeat them.

**Fix.** From cluster version 3, each leader draws a random branch ID, and `MetadataHistory` keeps the first version of the last 1,024 branches. A broker's `VersionStamp` packs the ID and the version into the number that each WAL frame already had. A separate file was rejected: it could not be written atomically with the frame without making metadata wait for a disk. The leader refuses a broker whose stamp is not in its history.

**Tests.** `DivergedHistoryTest`, for starting and for running brokers.

**Cost.** About 8 bytes per entry. The ID has 22 bits, so one restore in four million goes unnoticed. Below cluster version 3 only the counter is compared.
