# One damaged byte in a shared file's trailer discarded the file's frames

**Found by** a tester (a model), as a lead. It repeats on the simulated file system, and was not run on real processes.

**Cause.** Recovery took a live or spare shared file without an intact trailer for a truncated one. It replayed none of its frames and gave the directory
a new ID, although a trailer holds no data. Neither a checkpoint nor the scrub renews a trailer, so on an idle directory that damage lasted.

**Fix.** The file counts as complete if it has the configured size and an intact first header. The ID still changes if replay ends inside a file whose trailer has
neither the magic number nor a version: the same fault may have overwritten the last frames, and no later header would show that.

**Tests.** `SharedFileTest`: `corruptTrailersKeepTheIdAndTheBatches` and `zeroFilledTrailerOfASpareFileKeepsTheId`.
`zeroFilledEndOfTheLastWrittenFileReplacesTheId` guards the exception, and also passes without the fix.

**Regression.** A tester (a model) zero-filled a file from inside its first frame. Replay ended before that file, so the ID was kept, and after a second disk fault nine acknowledged
offsets were reused. A file with such a trailer now also counts as lost if replay did not reach it. Position 100 of the last test fails without that.

**Cost.** None.
