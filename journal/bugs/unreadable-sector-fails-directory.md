# One unreadable sector failed its directory after every restart

**Found by** a model. The scrub reached the sector again after each start, so all replicas of the directory stayed offline.

**Cause.** Every read error failed the directory, although the data of a segment can be repaired.

**Fix.** After an error, `BlockReader` reads each block. One that fails twice reads as zeros, so the checksums report it and peers repair its range.
A failing disk still leaves service: on an intermittent error, an unreadable identity file, or more than 64 bad blocks. The first two keep an outage of the volume from being recorded as corruption.

**Tests.** `UnreadableBlockTest`, `DirectoryHealthTest.unreadableSectorDoesNotFailTheDirectoryAgainAfterARestart`. The simulator's random read errors can now leave a corrupt range
across a restart, so it allows such a broker failed reads until its final scrub, as after bit rot.

**Cost.** Until the segment is deleted, each read that covers the block waits three times for the disk's error, which can degrade the directory.
An unreadable block in a file that recovery needs still keeps the directory from opening.
