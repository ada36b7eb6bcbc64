# A running directory replaces missing WAL files

**Problem.** Only the file being written was checked while the broker ran. Any other missing or short WAL file, even an unused one, changed the directory's ID at the next restart, perhaps months later.
A cleanup job that deletes old files does that on every broker, and a full outage then leaves no intact replica.

| Option | Why not |
|---|---|
| Fail the directory, as for the file being written | That job would take every directory offline, although nothing is lost |
| Only warn | The operator has no remedy other than the restart that changes the ID |
| Check in the writer, when it opens a file | Adds work to the commit path, and never sees the files of an idle directory |
| **Check all files before each periodic checkpoint, and replace the damaged ones** | Chosen |

A recycled file is dropped from the pool and from the identity's count once it is free, and the pool then grows as usual. A spare shared file is written again under its name, because recovery expects consecutive indexes.

**Remainder.** A restart within `storage.scrub.interval.ms` of the deletion still changes the ID, as does one while the writer is still in a truncated file.

**Tests.** `MissingWalFileTest`.
