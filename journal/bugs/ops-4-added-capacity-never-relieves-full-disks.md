# Added disks or brokers never relieve full directories

**Found by** a tester (a model). Three full brokers got empty disks, and nothing moved.

**Cause.** A move needed every other replica to be a healthy ISR member, and the controller cancelled a relocation beside a full peer.

**Fix.** A full peer counts as a copy. A move that adds first needs only the complete ISR members with which it can finish. One that removes first needs all peers in the ISR, and a full leader goes last. The leader still decides when a copy may be deleted.

**Tests.** `AutomaticMovesTest.addedCapacityRelievesDirectoriesThatAreAllFull`.

**Cost and limits.** A relocation without a temporary broker leaves two copies on full disks meanwhile. Moves for replica counts still wait for settled partitions.
