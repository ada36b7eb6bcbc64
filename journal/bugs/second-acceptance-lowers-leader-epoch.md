# A second acceptance from one backup could lower a leader epoch

**Found by** a tester, which is a model, by reading the code. It was reproduced in a controller test, not on real processes.

**Cause.** The search elected in the epoch after that of the highest log. Elections whose leaders wrote no marker had published higher ones, and a Java client ignores metadata below an epoch that it has seen.

**Fix.** The election adds the acceptance's margin of 2^20 to the epoch of the highest log.

**Test.** `LogSearchTest.leaderEpochExceedsTheLostEpochsThatNoLogHas`.

**Cost.** None.
