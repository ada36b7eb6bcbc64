# Recovery from one surviving controller left every broker refused

A tester (a model) followed the documented procedure with a survivor that lacked three entries.

**Cause.** Brokers rightly refuse older metadata, and nothing could accept the loss.

**Fix.** `accepted.metadata.loss.version` makes the leader write one entry (`LossAcceptance`). It raises the version above the lost ones, skips epochs and producer IDs that they may have assigned, empties every ISR so that recovery elections compare the logs, and sets `retain.unassigned.logs`. The setting names a version, so it cannot accept a later loss by being left in a file.

**Tests.** `DivergedHistoryTest.acceptedLossAdmitsRestartedBrokersAndRepeatsNoEpochOrProducerId` and `brokerAboveTheAcceptedVersionIsRejected`. `MetadataLossIT` replaces the tester's script, which lacks the new step; its survivor also lacks a topic and a leader change.

**Cost.** All brokers restart. A lost topic's records stay on disk but can be read only with `log dump`. Lost moves, partitions and retention settings needed [a second fix](accepted-loss-ignores-retained-logs.md).
