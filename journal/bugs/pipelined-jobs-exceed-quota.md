# Short-lived Java producers exceeded a quota

**Found by** a tester (a model). Producers that sent 70 KB each and closed stored 70 KB/s under a quota of 20 KB/s, and an open producer timed out.

**Cause.** Only a connection's first request counted toward the requests that pass a deficit. Those pipelined behind it counted as paced, although their connection never served its mute.

**Fix.** Until a connection whose first request waited has served a mute, its requests count like that first one. A first request whose own wait has ended also waits until those are repaid.

**Failed attempt.** Without that second rule, the test stored 625 requests where the rate allows 180.

**Test.** `QuotaTest.requestsThatArePipelinedBehindOverdueOnesStayWithinTheRate` fails without the fix.

**Cost.** New producers wait longer, and time out if together they keep exceeding the quota.
Jobs that stay connected share the paced half with the open producer, so a lasting overload by them still makes it time out.
