# Redirections deadlock a drain

**Found by** a tester (a model). Two destinations each had room for two of four partitions, one of them only after 18 s. No partition moved.
This was a regression of [the redirection](drain-fills-its-destination.md). Nothing is lost.

**Cause.** `PausedCopies` accepted any broker with spare space, although its running copies needed that space.

**Fix.** A broker with an unfinished copy is a candidate only for a partition that it already stores.

**Test.** `PausedCopiesTest.redirectionLeavesTheSpaceThatRunningCopiesNeed`. On real processes, the drain completed (one run).

**Cost.** Redirections to one broker are sequential, and wait for its running copies.
