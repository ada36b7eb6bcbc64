# A log search reported a broker's outdated copy

**Found by** a tester (a model), by reading the code. It was reproduced in a replication test, not on real processes.

**How it showed.** A broker had a log in the directory that the surviving metadata records, and a newer one in another directory. It reported the older position, so an older log could win.

**Cause.** `ShardLogs` always preferred the recorded directory, although a log search counts every directory.

**Fix.** In a log search, the broker opens and reports the copy with the highest position. The recorded directory breaks a tie.

**Test.** `RetainedLogTest.logSearchUsesTheHighestCopyOfABroker` fails without the fix.

**Cost.** The higher copy wins even if it has absent ranges. Only other brokers supply them; the lower copy stays on disk while any is absent or lost.
