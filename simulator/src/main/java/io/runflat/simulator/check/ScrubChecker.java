package io.runflat.simulator.check;

import io.runflat.replication.Shards;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.LogStore;
import java.util.IdentityHashMap;

/**
 * Tells when a broker has verified all its segments since the creation of this checker, without reading any of them.
 */
public final class ScrubChecker {
    private final SimulatedBroker broker;
    /** A restart creates new stores, which start over. */
    private final IdentityHashMap<LogStore, Long> firstPassCounts = new IdentityHashMap<>();

    public ScrubChecker(SimulatedBroker broker) {
        this.broker = broker;
    }

    /** The first pass may have begun before the first call, so it takes two, and no damage may remain. */
    public boolean isScrubbedAndRepaired() {
        Shards shards = broker.findShards();
        boolean isComplete = true;
        for (SimulatedDisk disk : broker.getDisks()) {
            if (broker.isLost() || disk.isLost()) {
                continue;
            }
            DataDirectory directory = broker.findDirectory(disk);
            if (shards == null || directory == null) {
                return false;
            }
            for (int index = 0; index < shards.getShards().size(); index++) {
                LogStore store = directory.getLogStore(index);
                long firstCount = firstPassCounts.computeIfAbsent(store, LogStore::getScrubPassCount);
                isComplete &= store.getScrubPassCount() >= firstCount + 2
                        && store.getLogs().stream()
                                .allMatch(log -> log.getDamage().findCorruptRange(0) == null);
            }
        }
        return isComplete;
    }
}
