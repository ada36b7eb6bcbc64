# The truncation of a segment could remove newly flushed batches

**Found by** a tester, a model, by reading. It repeats in a unit test, and was not run on real processes. No release truncates segments.

**Symptom.** Committed offsets of one replica became a corrupt range.

**Cause.** A range was replaced before its flush. The flush then left its segment appendable, although the segment's last offsets were unused. A second replacement of the range
scheduled a truncation, and a later flush extended the file before that ran.

**Fix.** A flush ends a segment whose last offset is replaced. So a file is never both appendable and truncatable.

**Test.** `LogRangesTest.truncationKeepsBatchesThatAreFlushedBeforeTheSecondReplacementIsDurable`.

**Cost.** One more segment after such a flush.
