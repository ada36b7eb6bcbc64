# A busy admin connection kept the age of a backlog that had ended

**Found by** a tester (a model), as a regression of [the socket backlog](large-request-loses-its-age.md). With four calls always in flight, new alterations still failed 112 s after a burst.

**Cause.** Reads are suspended during each admin request, and only the time between suspensions counted as idle.

**Fix.** A suspension counts as idle if less than 32 KiB arrived in it.

**Test.** A case of `SocketBacklogTest.backlogThatMayHaveFilledTheWindowLastsUntilTheSocketWasIdle` fails without the fix.

**Cost.** With a smaller receive window than that, a backlog can end early.

**Still open.** The broker does not know the window, so a client that keeps more in flight looks backlogged: `newRequestsThatKeepHalfOfTheWindowInFlightEndTheBacklog` is expected to fail.
