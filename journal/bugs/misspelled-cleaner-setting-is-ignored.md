# A misspelled compaction setting passed the check

**Found by** a tester (a model). `log.cleaner.min.compaction.lag.mss` got only a warning, so records could be compacted earlier than intended.

**Cause.** The whole prefix `log.cleaner.` counted as Kafka's, although four settings of Runflat have it.

**Fix.** The list names Kafka's seven other settings of that prefix.

**Test.** A row of `NodeConfigTest.rejectsWithTheCause` fails without the fix.

**Cost.** A node with such a key no longer starts.
