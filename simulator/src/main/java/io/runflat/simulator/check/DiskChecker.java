package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.server.node.BrokerNode;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that an undamaged disk keeps its directory ID and everything that it reported durable across each restart.
 * Without this check, replication would hide a storage bug by repairing its effect.
 */
public final class DiskChecker implements SimulatedBroker.NodeListener {
    private final SimulatedDisk disk;
    private final SortedMap<PartitionId, LogPosition> durablePositions = new TreeMap<>();
    private @Nullable DirectoryId directoryId;

    public DiskChecker(SimulatedDisk disk) {
        this.disk = disk;
    }

    @Override
    public void onNodeOpened(BrokerNode node) {
        DataDirectory directory = findCheckedDirectory(node);
        if (directory == null) {
            return;
        }
        Map<PartitionId, LogPosition> endPositions = new TreeMap<>();
        forEachLog(node, directory, log -> endPositions.put(log.getPartitionId(), log.getEndPosition()));
        durablePositions.forEach((partitionId, durable) -> {
            LogPosition end = endPositions.getOrDefault(partitionId, LogPosition.EMPTY);
            checkPromise(
                    end.epoch() >= durable.epoch() && end.offset() >= durable.offset(),
                    "P6: %s reported %s durable up to %s, but recovered it up to %s",
                    disk,
                    partitionId,
                    durable,
                    end);
        });
    }

    @Override
    public void onNodeTerminated(BrokerNode node) {
        DataDirectory directory = findCheckedDirectory(node);
        if (directory != null) {
            durablePositions.clear();
            forEachLog(
                    node,
                    directory,
                    log -> durablePositions.put(
                            log.getPartitionId(), new LogPosition(log.getDurableEpoch(), log.getDurableOffset())));
        }
    }

    private @Nullable DataDirectory findCheckedDirectory(BrokerNode node) {
        DataDirectory directory = disk.isDamaged() ? null : disk.findDirectory(node);
        if (directory != null) {
            checkPromise(
                    directoryId == null || directoryId.equals(directory.getId()),
                    "P6: %s lost no synced data, but no longer has directory ID %s",
                    disk,
                    String.valueOf(directoryId));
            directoryId = directory.getId();
        }
        return directory;
    }

    private static void forEachLog(BrokerNode node, DataDirectory directory, Consumer<PartitionLog> action) {
        for (int index = 0; index < node.getShards().getShards().size(); index++) {
            directory.getLogStore(index).getLogs().forEach(action);
        }
    }
}
