# A slow WAL replay counted as a hang

**Found by** a tester, which is a model.

**How it showed.** A directory that needed 23 s of steady reading was left out after 15 s, at every start.

**Cause.** Only the first open of a file counted as progress, and recovery opens every WAL file before it replays any.

**Fix.** Each completed read or write counts, unless it repeats an earlier one, as a recovery that waits for free space does.

**Test.** `ProgressFileSystemTest`.

**Cost.** None. A volume that needs over 15 s for one 16 MiB read still counts as hung.
