# Partial copies block a drain whose data fits

**Found by** a tester (a model). Four partitions of 80 MiB were drained to brokers with room for 120 and 280 MiB. Two concurrent copies exhausted the first
broker, and repeated drains timed out. Nothing is lost.

**Cause.** A partial copy occupies its space until its reassignment completes. Without a redirection, both copies stayed paused. The
[reverted attempt](drain-fills-its-destination.md) redirected both, which exhausted the second broker too.

**Fix.** `PausedCopies` redirects none of a broker's paused moves while a running reassignment is about to delete one of its replicas. So one move is redirected,
and the other completes in the freed space.

**Tests.** `PausedCopiesTest.drainCompletesIfThePartitionsFitOnlyWithoutPartialCopies`. On real processes, the drain completed in 11 s (one run).

**Cost and limits.** A broker's redirections are sequential. Plans count replicas, not bytes: if concurrent copies exhaust every eligible broker, the drain names one and waits for space.
