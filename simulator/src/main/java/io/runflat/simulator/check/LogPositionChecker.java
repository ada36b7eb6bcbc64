package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.replication.Shards;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;

/** Checks what a replica claims about its disk. A false claim loses data only together with further faults. */
final class LogPositionChecker {
    private LogPositionChecker() {}

    static void checkReplica(SimulatedBroker broker, PartitionId partitionId) {
        Shards shards = broker.findShards();
        for (SimulatedDisk disk : broker.getDisks()) {
            DataDirectory directory = broker.findDirectory(disk);
            if (shards == null || directory == null || directory.getHealth() == DirectoryHealth.FAILED) {
                continue;
            }
            checkPromise(
                    !directory.getId().equals(disk.getDetectablyOldId()),
                    "P6: %s was restored to a copy below its witness, but serves as directory %s",
                    disk,
                    directory.getId());
            PartitionLog log = directory
                    .getLogStore(shards.getShard(partitionId).getIndex())
                    .findLog(partitionId);
            if (log != null) {
                checkPromise(
                        log.getDurableOffset() <= log.getEndOffset(),
                        "P6: %s reports %s durable up to offset %d, but it ends at %s",
                        disk,
                        partitionId,
                        log.getDurableOffset(),
                        log.getEndPosition());
            }
        }
    }
}
