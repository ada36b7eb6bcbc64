# A power loss undid the truncation of a segment

**Found by** a tester, a model, on a real broker.

**Symptom.** After a power loss during compaction in parts, the file had its earlier size. The next part did not fit, and the directory stayed full.

**Cause.** A truncation ran once, after its replacement was durable. Nothing repeated it if a crash preceded or undid it.

**Fix.** The start of a directory truncates each file with an unused suffix, as it repeats lost deletions. In one run of the tester's case, the broker accepted writes 4 s after the power loss.

**Test.** `LogRangesTest.startRepeatsATruncationAfterAPowerLoss`.

**Cost.** Each start reads the index and the last batches of such a file, in the background.
