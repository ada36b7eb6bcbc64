# A copy that pauses on the same broker again is not redirected

**Fixed** by [moves in the controller](../decisions/balancing.md); the rest is the earlier state. **Found by** a model, by reading the code. A redirected move returns to its former destination, for example because the new one fails.
It then waits there until the command is repeated, even if another broker has space. Nothing is lost.

**Cause.** `PausedCopies` redirects each copy at most once per run, which prevents a livelock. No fix was attempted.

**Test.** `PausedCopiesTest.drainRedirectsACopyThatPausesOnTheSameBrokerAgain`, expected to fail.
