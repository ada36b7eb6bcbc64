# A paused permanent substitute blocks a drain

**Found by** a tester (a model). The drain of a lost broker waited for substitutes on a nearly full broker, although another had space. Nothing is lost.

**Cause.** `PausedCopies` redirected only adding replicas.

**Fix.** It also redirects a permanent substitute, to any eligible broker but its original.

**Test.** `PausedCopiesTest.drainRedirectsAPausedPermanentSubstitute`. On real processes, the drain completed (one run).

**Cost.** The partial copy is discarded.
