# An offset fetch waited for a marker that could not commit

**Found by** a model, by reading.

**How it showed.** If an offsets partition elected a leader while it refused writes, its groups could not fetch offsets until writes resumed.

**Cause.** The coordinator served nothing before its epoch marker committed, because its high watermark might be outdated.

**Fix.** An elected leader has every acknowledged entry. If its high watermark equals its log end, it therefore serves offset fetches without the marker, after the usual confirmation of its leadership.

Still open: a leader with entries above its high watermark, as when brokers fail during a commit. Omitting such an entry is wrong if it was acknowledged, and serving it is wrong if a later election removes it. The leader cannot tell which applies.

Not attempted: serving the groups that those entries do not change. That is safe, but needs a read above the high watermark, which `Partition` does not offer, and leaves the test's case open.

**Test.** `FailoverTest`: `fetchesOffsetsAfterAnElectionWhileThePartitionRejectsWrites`, `replacedLeaderWithoutACommittedMarkerRejectsAFetch`, `servesNothingBeforeMarkerIsCommitted`. `fetchesOffsetsAboveTheKnownHighWatermarkWhileThePartitionRejectsWrites` is expected to fail.

**Cost.** None.
