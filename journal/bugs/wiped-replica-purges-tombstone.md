# Replacing a disk removed a tombstone early

A tester (a model) read a deleted value and wiped that broker, and the tombstone was gone after 5.5 s of 40.

**Cause.** The new disk copied its peers' expired time.

**Fix.** A replica's [history of clean offsets](cleanup-3-tombstone-purged-early.md) starts empty when it opens.

**Tests.** `CompactionTest.tombstoneStaysAfterTheLastReplicaWithTheValueIsWiped`.

**Cost.** See that entry.
