# A leader whose links dropped large packets kept its partitions

A tester (a model) dropped one broker's packets above 1,400 bytes to its peers. Its partitions refused every write, and it was never demoted.

**Cause.** Reachability came from probes of a few bytes, which passed.

**Fix.** One probe in 300 ms is padded to 9,000 bytes, and every probe is until a padded one is answered. The existing rules for unreachable peers do the rest.
Unanswered replication was rejected as the signal: a demoted broker sends none, so it would be restored and stall its partitions again, and a busy follower gives the same signal.

**Test.** `ImpairmentTest.demotesLeaderWhoseLinksDropLargeMessages`.

**Cost.** 30 KB/s to each peer. Older brokers skip the padding.
