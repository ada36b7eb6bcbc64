# Compaction of large batches filled a full directory completely

**Found by** a tester, which is a model, after [the fix](full-directory-neither-repairs-nor-compacts.md) that let every log compact on a full directory.
With 16 compacted partitions and records of 200 kB, free space fell from 274 MiB to 0. Produce failed for good, also after a restart.

**Cause.** A replacement frees no shared file that also holds batches of other logs. Compaction wrote down to half of the reserve, which included the space
for the copies that free those files. The copies then ended with `ENOSPC`.

**Fix.** The compaction of a segment in shared files also leaves the space that the copies need at their peak. If it is refused for that reason, segments are copied
regardless of the amount of garbage, until the directory is no longer full. A repair still uses that space, since it restores data.

**Test.** `SharedFileCompactionTest`. On real processes, Produce succeeded again 31 s after the directory was full, in one run.

**Cost.** Some batches are copied before they are compacted. At worst, a full directory copies all its shared files once.
