# The simulator excused failed reads of healthy disks

**Found by** a tester, which is a model, and confirmed by a model that had not written the changes.

**Cause.** With the [repair of unreadable blocks](unreadable-sector-fails-directory.md), the mere injection of random read errors allowed a broker failed reads of all its partitions until its final scrub.
An I/O error also excused all disks of a broker, so P6 never checked the reads of one with a permanently lost disk. Awaiting no scrub of that disk is right, since it never opens.

**Fix.** A failed read needs a fault of a disk that holds the partition. Random read errors count only if a file of that partition, or a shared file, failed two consecutive reads and the volume then answered, which is what makes a block count as corrupt.

**Test.** `SimulatedDiskTest`, and the fixed seeds.

**Cost.** None.
