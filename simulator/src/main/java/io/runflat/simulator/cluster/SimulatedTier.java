package io.runflat.simulator.cluster;

import io.runflat.common.PartitionId;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.remote.StoreClient;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The object store of a tiered run, and what the checks know of its faults. */
public final class SimulatedTier {
    /** A request that a fault has hit fails within this time, and its failure is reported for a while. */
    private static final long FAULT_EFFECT_MS = 3 * SimulatedObjectStore.TIMEOUT_MS;

    private final SimulationScheduler scheduler;
    private final SimulatedObjectStore store;
    private final Set<String> damagedKeys = new HashSet<>();
    private int activeFaultCount;
    private long faultEndMs = -FAULT_EFFECT_MS;

    SimulatedTier(SimulationScheduler scheduler) {
        RandomGenerator random = scheduler.createRandom();
        this.scheduler = scheduler;
        this.store = new SimulatedObjectStore(scheduler);
        store.setMaxLatencyMs(Randomness.drawLogUniform(random, 2, 60));
    }

    public SimulatedObjectStore getStore() {
        return store;
    }

    public Set<String> getDamagedKeys() {
        return damagedKeys;
    }

    public void recordFaultStart() {
        activeFaultCount++;
    }

    public void recordFaultEnd() {
        activeFaultCount--;
        faultEndMs = scheduler.getNowMs();
    }

    /** Returns whether a fault of the store may explain a failed read at {@code timeMs} or later. */
    public boolean hasFaultSince(long timeMs) {
        return activeFaultCount > 0 || timeMs < faultEndMs + FAULT_EFFECT_MS;
    }

    /** In the order of their end offsets. */
    public List<ObjectKey> listObjects(PartitionId partitionId) {
        if (store.getObjects().isEmpty()) {
            return List.of();
        }
        String[] components = store.getObjects().firstKey().split("/", 3);
        String prefix = components[0] + "/" + components[1] + "/" + StoreClient.formatDataPrefix(partitionId);
        return store.getObjects().tailMap(prefix).keySet().stream()
                .takeWhile(key -> key.startsWith(prefix))
                .map(key -> Objects.requireNonNull(ObjectKey.parseName(key.substring(prefix.length()))))
                .toList();
    }
}
