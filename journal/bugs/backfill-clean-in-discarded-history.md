# After a forced election, deleted values outlived their tombstones

**Found by** a tester (a model). An incomplete replica won a forced election and backfilled from a returned peer. All 1,000 keys that were deleted afterwards returned once
their tombstones were purged.

**Cause.** The copy kept the peer's clean offset, which referred to the discarded history. No pass applied the new records below that offset to the range.

**Fix.** `RangeFetch` lowers the clean offset of a copy from a peer that may have missed the election: to the end of the requested offsets, and at most to the election's offset.
Refusing such copies was rejected, because the peer is about to quarantine the range, so all of it would be lost.

**Regression.** A second tester (a model) showed that the first version refused every segment before a purged one, because the backfill copies the newest first, so the range was declared
lost. The limit is now at least the log's purge offset; `purgedRangesAreBackfilledFromAPeerThatMissedTheElection` fails without that. The tester's script still lost the newer segments
after an older one was copied first, so the limit also reaches the last absent range from before the election. Only that script shows this part; it then passed twice.

**Cost.** Such a copy is compacted again. It is refused if the log has purged tombstones from after the election.

**Test.** `ForcedElectionTest.backfilledRangeIsCompactedAgainstRecordsAtReusedOffsets` fails without the fix. The tester's script passes.
