# One stalled directory blocked every decision

With a controller and one of three brokers down, one of broker 1's two directories was frozen. No setting change succeeded and no leader moved for the 35 s of the test. A cluster with one broker behaved the same. Without the freeze, a change took 0.08 to 0.45 s on a busy machine. Release 0.3.0 took about 0.05 s with it.

A broker reported the lowest version of its usable directories, which include degraded ones.

| Option | Result |
|---|---|
| The highest version of any directory | Not built. It never waits, but a witness would often depend on one disk |
| The lowest of the healthy directories | Chosen. A stall delays decisions only until the directory is degraded |

Failed directories were already left out. A witness is now lost if its broker returns with only the directories that were unhealthy, while a controller is down and another has an old disk. Full directories are left out too: they normally write the version into a recycled WAL file, but never count as degraded if they cannot.

## Still open

A broker stores a version before it is witnessed, and cannot prove after a restart that it never applied it. If an old controller disk loses that version, the broker is refused (2 of 2 runs; it rejoins if the disk is kept). A fix needs a second stamp in each WAL frame, for the applied version, and a stored stamp that can decrease.
