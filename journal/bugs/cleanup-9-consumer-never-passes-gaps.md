# A consumer never passed thousands of emptied segments

A tester (a model) compacted 5,000 segments of one key. Fetches of offset 0 stayed empty for 40 s.

**Cause.** A request skipped leading gaps for at most 1 s and reported none of them. The next one started again, after the cache had evicted its first windows.

**Fix.** A result without records carries the last gap that was read. KafkaJS ignores it, so the session also continues after that gap if the client repeats
its offset within one leader epoch.

**Tests.** `EmptiedSegmentsIT`, with a paced writer because [segments now grow with a backlog](limits-10-small-segments-degrade-all-disks.md), and
`FetchGapTest.sessionContinuesAfterGapsThatPrecedeASlowDiskRead`.

**Cost.** None known. The emptied segments stay separate files until the next pass.
