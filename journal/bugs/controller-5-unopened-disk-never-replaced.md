# Replicas on a disk that did not open were never replaced

A tester (a model) broke one of a broker's two disks during a power loss of all nodes. Its partitions kept two copies, and the broker was shown as healthy.

**Cause.** The broker left the directory out of its registration and kept its replicas offline. The controller took them for wiped replicas that were about to be rebuilt.

**Fix.** The broker registers each entry of `log.dirs` that did not open as a failed directory, with the ID that its previous registration has at that index, or else the last retired one.
Substitutes, the permanent replacement and `cluster status` then treat it as any failed disk. No message or record changed.

**Rejected.** Rebuilding the replicas in the broker's other directories, which could fill them.

**Tests.** `LostReplicaTest.directoryThatDoesNotOpenIsFailedAndReplaced`, and `ClusterSimulatorTest.partitionsConvergeWithoutALostBrokerOrDisk`, where 9 of 40 seeds failed before.

**Cost.** If `log.dirs` was reordered in the same restart, the directory's replicas can be rebuilt in the other directories.
