# `mirror check` passed for a copy that differs between its ends

It was a known issue, for which a model wrote a test.

**Symptom.** The check reported no problem although the second of three records differed.

**Cause.** It compared only both ends of each log.

**Fix.** Once all quick checks pass, it reads both clusters. `SequenceComparison` requires the source to be a suffix of the copy. `KeyComparison` compares the last record of each key of a compacted topic.
Records are compared by 64 bits of SHA-256. The former `Arrays.hashCode` gave `Aa` and `BB` one hash.

| Rejected, by reading | Why |
|---|---|
| One digest per log | It names no offset, and cannot ignore the timestamp that MirrorMaker gives to a record without one |
| Start at the copy's first record that equals the source's first | A copy with older, equal records would differ. A second read, which skips as many records as the first found extra, decides that |
| A subsequence for compacted topics | Either log may lack a superseded record. It would also pass a copy that has missed a tombstone |

**Cost.** A check that passes reads every record of both clusters with one thread, while the applications are stopped. `--ends-only` is the former check.

**Tests.** `MirrorCheckIT.reportsACopyThatDiffersBetweenItsEnds`, `comparesLongLogs` and nine rows of `comparesThePositionAndBothEnds`. No test has more keys than one pass of `KeyComparison` holds.
