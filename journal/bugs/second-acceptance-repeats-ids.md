# A second restore of one controller backup repeated epochs and producer IDs

**Found by** a tester, which is a model. The elected broker halted with `Marker epoch is not above the end epoch`.

**Cause.** Each accepted loss added the same margins to the backup's values.

**Fix.** A [log search](accepted-loss-ignores-retained-logs.md) elects its leader in an epoch above that of the highest log. The producer ID margin grows with `accepted.metadata.loss.version`, which must be higher the second time.

**Tests.** `LogSearchTest.highestLogWinsFromAnyDirectoryAndGetsAHigherEpoch`, `DivergedHistoryTest.secondAcceptanceFromTheSameBackupRepeatsNoProducerId`.

**Cost.** None.
