# A full follower stayed full with `min.compaction.lag.ms`

**Found by** a tester, which is a model, on a tmpfs of 300 MiB. All keys were deleted, and one record per second followed. With a lag of 20 s or 70 s, the follower was still full and outside the ISR after 270 s.

**Cause.** A full follower [skips once a minute](full-directory-absent-range.md), and each skip adds an absent range. The planner mapped adjacent absent ranges only if the last one was old enough. With a lag above a minute and continued writes, it never was. A shorter lag leaves a window in each minute. The attempts can miss it every time, since after aborted passes they are also a minute apart; that part is inferred from the code.

**Fix.** The planner tests the age of each absent range, and maps those before the first one that is too young.

**Test.** `FullDirectoryCompactionTest.freesAFullFollowerWithAMinimumLagWhileWritesContinue`, which fails without the fix at a lag of 70 s. On real processes, one run each, the follower was in the ISR 118 s after the deletion with a lag of 20 s, and 161 s after it with a lag of 70 s.

**Cost.** A follower that stays full now also rewrites a log with a long lag up to once a minute. Recovery waits for the next skip, the lag, and up to a minute of backoff if a range does not fit into the reserve.
