# One full volume kept a broker from starting

A tester (a model) filled one of two directories before an upgrade, or after restoring an old copy of it.

**Cause.** The broker waited for every directory's identity write, which retries until there is space.

**Fix.** After 15 s, `BrokerDirectories` fails such a directory if another is usable. Otherwise it keeps waiting and logs the path.

**Tests.** `BlockedDirectoryTest`.

**Cost.** That directory stays offline until a restart.
